# A clock that was ahead lengthened the invoices of tills and scan wallets

- Found by: a model that tested the clients before release 0.5.0.
- Symptom: with a clock 1 hour ahead, an invoice of 120 s was payable for 3,720 s. With 10 days, tills refused every invoice.
- Cause: these wallets took every block that was old by their clock for a stall of the shard, and then counted the lifetime from their clock.
- Fix: with a current fence, they follow a light wallet's rule. The root must have reached that time too, or the shard must have no new block for 2 epochs.
  A first version lacked the second case, in which the nodes of a stalled network still sign fences.
- Test: `clock_that_is_ahead_does_not_lengthen_an_invoice`.
- Cost: with such a clock, each invoice takes 2 epochs longer, and at most 10 s. Without a fence, the clock is still the only time that these wallets have.
