# Forwarding as a state machine

- **Problem.** The forwarder mixed Tokio's timers and tasks with three stages of asking nodes. No table could test it, and a silent node became a primary again every 3 s.
- **Choice.** The structure of 8c402dd, with the present verdicts: 4 acceptances, not 1. `Batch` decides without I/O, and one trait supplies the clock, the threads and the connections. The batches of a shard share one task, so no spawner is needed.
- **Cost.** With 3 silent nodes, the acknowledgement of the batches that probe them takes 280 ms instead of 30, in simulated time. Settlement does not wait for it.
- **Not measured.** Its gain by itself on real processes. [admission.md](admission.md) has the throttle.

## Details as of release 0.4.0

Each shard has a bounded queue, and a smaller one for payouts and sweeps. A client may hold no more of a queue than remains
free, so one client takes at most half. A submission to an idle queue leaves at once, and later
ones leave together every 1/100 epoch. Batches go to the nodes in turn, and to further ones when a node fails, refuses or is silent
for 1/4 epoch. Such a node is asked last for 3 epochs, and then only as a backup until it answers in time.

| | Retail | Payouts and sweeps |
|---|---|---|
| A batch goes to | `forward_node_count` nodes at once | One node at a time. What a node accepts then goes to 3 others as a backup |

The reply is `Ok` after 4 acceptances, so a correct node holds the transaction. With fewer it is an error, and the transaction may still be saved.
A `forward_node_count` below 4 also lowers the number of backups and acceptances.

A transaction is reported as rejected only after 4 nodes have rejected it, so 3 faulty nodes cannot make a wallet abandon a payment.
`Expired` and `Invalid` need 4 nodes with that code. Faulty nodes cannot get a payment acknowledged that the others refuse as over the limit.

Nodes that have refused a transaction as overloaded are asked again once another has accepted it. For one epoch after a shard has
refused a payment, the gateway forwards at most 1.3 times what the shard took in its best epoch of the last three, plus 100 per epoch,
and refuses the rest itself. It then answers `Overloaded` for a payment without a verdict after half an epoch. So it does while
nodes accept slowly and over 1,024 payments of the shard are in progress.

A gateway normally verifies no proof. After 20 `Invalid` answers from a shard within one epoch, or once a node says that the
operator's budget of invalid proofs is exhausted, it *screens*: it verifies that shard's submissions itself
for 30 epochs, on at most half of its cores. Screened submissions have a second budget, which no client can exhaust. The gateway
screens and resubmits what the nodes had refused, so its other clients see no error.
