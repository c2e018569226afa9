# Bugs: tests

## `python_client_uses_the_http_api` failed once in 69 runs

- Found by: a model that repeated the test on a loaded machine. The output was lost, so the cause of that failure is not established.
- Not reproduced: 164 runs of its client on one devnet, some of them with pauses of 1 to 7 s, and 17 runs on new devnets, at
  load averages of up to 500. 24,300 oversized requests and 243 stops of the server passed too.
- One race was found by reading. The test required equal responses to two calls for one invoice, including `lagging_chains` and `stale`,
  which change when a chain falls behind. With a paused root, two consecutive responses differed in `lagging_chains` alone.
- Fix: the test compares every other field. The product's answers were right.
- Cost: none.

## The gateway's table tests failed on a busy machine

- **Found by** two models that ran the tests at a load average above 250.
- **Symptom.** A query of correct peers failed with `PeerUnreachable`.
- **Cause.** The tests' epoch of 400 ms gave a peer 800 ms, and all gateways share one thread. With pauses of 0.9 s, 4 of 6 runs of `forwarded_calls_are_exempt_from_the_limits_of_a_client` failed that way.
- **Fix.** Those tests have an epoch of 4 s, and the same assertions. All 6 runs passed with the same pauses.
- **Cost.** The test with a silent peer waits 8 s.
- **The test of the scrub.** `serves_pages_after_failed_writes_damage_and_restarts` keeps the short epoch: with 4 s it took 29 s, and each of its waits has 30 s. It repeats its last queries if a call fails with `PeerUnreachable` after the whole peer timeout, and an idle thread shows that the process stalled for 400 ms. Any other error, a wrong answer or a silent peer without a stall still fails it.
