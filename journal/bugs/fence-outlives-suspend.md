# After a system suspend, an old balance counted as current

- Found by: a model that checked assumptions about outside systems.
- Symptom: a light server that was suspended for 35 s answered 0.00 with `stale: false`, after a payment of 7.00.
- Cause: the age of a fence used the monotonic clock, which stops during a suspend. A scheduled fence also counted from the time at which
  the wallet reached it, however late that was.
- Fix: a fence stores the difference of both clocks at its request, and the growth of that difference adds to its age. A scheduled fence
  counts from its reply.
- Test: `wallet_is_stale_after_a_system_suspend`.
- Cost: a forward step of the wall clock by over 10 epochs makes a wallet stale until its next fence.
