# `--safe-to-stop` relied on votes from before a fault

- **Found by** a model that compiled the limits of 0.4.0 from the journal.
- **Symptom.** For 5 epochs after a log hung, and for 3 blocks after a start with a wrong clock, the check permitted a stop that halted the chain.
- **Cause.** It read one report of each node, and a report counts the votes of that window.
- **Fix.** `StopCheck` polls the committee until 5 epochs and 3 blocks have passed, and counts only the nodes that vote in every poll. It refuses at the first poll that lacks 7 others.
- **Test.** `a_stop_is_refused_although_no_report_shows_the_fault_yet`, which also asserts that a single report permits the stop.
- **Cost.** A positive answer takes 6 epochs, and up to 13 on an idle zone. A fault that begins during or after the check can still halt the chain.
