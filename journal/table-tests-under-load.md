# The gateway's table tests failed on a busy machine

- **Found by** two models that ran the tests at a load average above 250.
- **Symptom.** A query of correct peers failed with `PeerUnreachable`.
- **Cause.** The tests' epoch of 400 ms gave a peer 800 ms, and all gateways share one thread. With pauses of 0.9 s, 4 of 6 runs of `forwarded_calls_are_exempt_from_the_limits_of_a_client` failed that way.
- **Fix.** Those tests have an epoch of 4 s, and the same assertions. All 6 runs passed with the same pauses.
- **Cost.** The test with a silent peer waits 8 s.
- **The test of the scrub.** `serves_pages_after_failed_writes_damage_and_restarts` keeps the short epoch: with 4 s it took 29 s, and each of its waits has 30 s. It repeats its last queries if a call fails with `PeerUnreachable` after the whole peer timeout, and an idle thread shows that the process stalled for 400 ms. Any other error, a wrong answer or a silent peer without a stall still fails it.
