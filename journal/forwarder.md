# Forwarding as a state machine

- **Problem.** The forwarder mixed Tokio's timers and tasks with three stages of asking nodes. No table could test it, and a silent node became a primary again every 3 s.
- **Choice.** The structure of 8c402dd, with the present verdicts: 4 acceptances, not 1. `Batch` decides without I/O, and one trait supplies the clock, the threads and the connections. The batches of a shard share one task, so no spawner is needed.
- **Cost.** With 3 silent nodes, the acknowledgement of the batches that probe them takes 280 ms instead of 30, in simulated time. Settlement does not wait for it.
- **Not measured.** Its gain by itself on real processes. [admission.md](admission.md) has the throttle.
