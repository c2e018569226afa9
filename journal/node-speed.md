# The CPU of a shard node, and the consensus step

The targets were 0.17 cores at 313 transfers/s and a step of 45 ms. **Neither is met.** Proofs were simulated, and really verified with IFMA.
Builds were incremental at opt-level 2 unless stated, and the CPU figures are from a shared machine.

## Where the time goes

At 80e8956, with 16 blocks/s, a shard node used 0.25 to 0.30 cores: pairings 24%, context switches 13%, allocation 9%, the rest of the
kernel 9%, Tokio 7%, Commonware 6%, Ed25519 5%, the store 4% and BLAKE3 4%. It verified 49 batches of 6 proofs each second, and a batch
has a fixed cost of 7 proofs. The floor is about 0.05 cores (derived): 0.03 for one batch in each block, and 0.02 for signatures and hashes.

In four sites 20 ms apart, shortly before 664dd95, a shard's block was built after 3 ms, received after 17, certified after 35, finalized after 47 and stored after
50. Zones and the root took 56 and 57 ms. Three messages of 10 ms and two syncs of 2.7 ms make a floor of 35 ms. Each sync precedes a vote, so none can go.

## Each change by itself

The first three ran on 4 nodes each, beside 4 unchanged nodes of the same two shards, which used 0.249 and 0.251 cores in two runs.

| Change | Cores | Kept |
|---|---|---|
| **Gossip and backups wait up to 60 ms for a batch, unless the node leads soon** | 0.233, 0.236 | Yes |
| Inline jobs: the check of a block whose proofs are cached, and the read of the newest report | 0.243, 0.246 | No. It is 2%, and a slow disk would block the only worker thread |
| A third of the dialer's wake-ups | 0.247, 0.248 | No |
| The gateway keeps its first node for 50 ms, for fewer gossip messages (the second run) | 0.251 against 0.249 | No |
| **Profile `dist`: opt-level 3, fat LTO and one codegen unit** | 0.144 against 0.175 | Yes |
| That, with mimalloc | 0.159 | No |

The last two rows are from three simultaneous networks on an overloaded machine, where batches are larger. The `dist` network made 13%
fewer blocks than the other two, so its 17% is an upper limit, and includes the gain of opt-level 3.
