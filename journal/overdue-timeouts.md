# A timeout that was 60 epochs overdue waited for another minute

- **Found by** a model that tested settlement.
- **Symptom.** After a sync of 63 s on one of 7 nodes, the chain stayed halted for 73 s more.
- **Cause.** Commonware's timeouts are placeholders that are recognized by their remaining time, and were 120 epochs apart. After 60 epochs the leader timeout looked like a fetch timeout that had not started.
- **Fix.** The placeholders are 1,000 years apart, which exceeds the range of a system clock.
- **Tests.** `a_timeout_that_is_63_epochs_overdue_ends_at_once`, `recognizes_a_placeholder_after_a_pause_of_any_length`.
- **Cost.** Commonware's resolver charges a timeout with its placeholder, so a peer that has missed one keeps the lowest weight for longer.
