# A generator that fell behind never recovered, and its payers ignored WALLET-3

Both were found in a [full-size run](../member-path-at-the-peak.md).

**Cause.** The late wallets of a busy generator timed out and connected to further gateways, while new wallets kept arriving. It reached its limit of 20,000
descriptors. Separately, its ordinary payers sent cross-shard transfers during a backlog, which a wallet refuses. About 24,700 then counted as late.

**Fix.** A generator leaves out a payment that starts 1 s late, or while 70% of its descriptors are open. That counts as a failure with the cause
`generator_overloaded`. The `load` command follows the root's statuses, and counts the transfers that a wallet would refuse as `chain_behind`. Fault tests keep
their workload. Late waits also [open fewer connections](late-wait-asks-every-gateway.md).

**Test.** `refuses_a_payment_that_is_late_or_has_no_descriptors` and `payers_send_only_same_shard_transfers_while_the_root_is_behind`. No test overloads a generator.

**Cost.** Two status calls in each epoch for each generator.
