# Open: the times of a slow scan can show a payment

- **Found by** a model that reviewed the wallet.
- **Symptom:** a scan that finds a payment commits more. The pause after a download doubles from 32 ms until it covers the scan, so two scans
  on either side of a step have different request times.
- **Test:** `request_times_do_not_depend_on_duration_of_slow_scan`, expected to fail.

**Why no schedule passes it.** The test's wallet exits after its sync, and a payer submits after its scan. Both acts follow the commit. If
their time is the same for all scan durations, it is later than all of them, and durations have no bound. So some pair of durations is always
told apart, and a design only chooses which. These options were assessed, and none was built:

| Option | Verdict |
|---|---|
| A first step of 64 ms or more | It passes this test, and moves the step. Every round of every wait takes that long |
| A pause that never shrinks | A process then leaks only when its pause grows. But one catch-up of 10 s would slow all its later polls to that |
| A random pause | A gateway that can repeat a payment averages it away |
| The download as one task across polls, ahead of the scanner | It hides the scans of `watch` and `serve` until its queue is full, and nothing of a command. Every caller of a poll would have to keep it running between polls. This is the option to try next |
