# `python_client_uses_the_http_api` failed once in 69 runs

- Found by: a model that repeated the test on a loaded machine. The output was lost, so the cause of that failure is not established.
- Not reproduced: 164 runs of its client on one devnet, some of them with pauses of 1 to 7 s, and 17 runs on new devnets, at
  load averages of up to 500. 24,300 oversized requests and 243 stops of the server passed too.
- One race was found by reading. The test required equal responses to two calls for one invoice, including `lagging_chains` and `stale`,
  which change when a chain falls behind. With a paused root, two consecutive responses differed in `lagging_chains` alone.
- Fix: the test compares every other field. The product's answers were right.
- Cost: none.
