# A till whose clock was ahead refused invoices after losing its gateways

- Found by: a model that tested the fix of [lengthened invoices](clock-ahead-lengthens-invoices.md), which caused this.
- Symptom: with a clock 60 s ahead, a till refused an invoice just after its gateways had failed, and only after 79 s if they were silent.
- Cause: the check that tells a wrong clock from a stall waited for a new block without a limit, and returned the gateways' error.
- Fix: that check waits for 5 epochs at most. Without an answer the lifetime counts from the clock, as it does without a fence.
- Test: `till_whose_clock_is_ahead_sells_just_after_losing_its_gateways`, which failed with `GatewaysFailed`.
- Cost: such an invoice is too long by the clock's error, also in a light wallet. The tester's script still fails, because it allows no delay of 2 epochs.
