# A clock that was ahead lengthened the invoices of tills and scan wallets

- Found by: a model that tested the clients before release 0.5.0.
- Symptom: with a clock 1 hour ahead, an invoice of 120 s was payable for 3,720 s. With 10 days, tills refused every invoice.
- Cause: these wallets took every block that was old by their clock for a stall of the shard, and then counted the lifetime from their clock.
- Fix: with a current fence the shard is running, so they follow a light wallet's rule: the root must have reached that time too.
- Test: `clock_that_is_ahead_does_not_lengthen_an_invoice`.
- Cost: none. Without a fence, the clock is still the only time that these wallets have.
