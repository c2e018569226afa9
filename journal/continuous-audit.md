# The continuous audit

## Problem

Any one committee can create money, and only the audit finds that. It always started from the genesis, which takes at least 89 core-hours
after a year, so nobody would run it often. It also kept 110 bytes for every block and compared citations only at the end.

## Options

| Option | Verdict |
|---|---|
| **Save each chain's state with each block, and follow** | Built. It runs on any machine, adds no latency, and is the only check of the root |
| Zones execute their shards before they certify | It would also stop the forged value, but costs each zone node a core and each payment 5 to 20 ms. Not built |
| Zones execute afterwards | It limits no loss, because one note can hold any amount |

## Decisions

- **Citations are queues on disk**, one for each pair of chains. In memory they would grow without bound while one chain catches up or is
  stale. A pause of the faster chain would let one stalled chain stop the audit of all others.
- **The audit keeps its own download loop.** `BlockFetcher` chooses among open streams of nodes by their byte counts, and asks gateways only as
  a fallback, after 2 epochs without a block. The audit has only gateways, which have no block stream, and a blocking thread for each chain.
  The adapter would have been longer than the 25 lines that poll the gateways in turn.
- **At the tip, a chain is polled twice a second.** At 20,000 transfers/s a shard then yields about 150 proofs for one batch, instead of one block's.
- **A recovery record that abandons a verified block restarts the audit from the genesis.** An undo log would be faster, but a restore from a
  backup can abandon cited blocks of every chain, so no bound on its length is safe. Each record restarts the audit once, so a captured
  committee cannot hide a violation behind restarts.

## A violation that looked like a stall

Since zone blocks are detached, a zone block with wrong outputs is the source's fault, and the zone counts as stale. That is right for outputs
that a gateway has changed. But a second reading found what it hides. A captured zone certifies a header with a batch that no shard made, and
the root seals it. No gateway can ever have that block, because its outputs do not exist. The audit compared the root only with the zone, so it
reported a stalled zone and no violation. A zone could do the same before, by withholding the block.

Each batch that the root decides is now compared with the shard's own block. If the batch claims a height that the shard has not reached, the
shard's mint of that seal proves it false. `finds_an_invented_batch_in_a_zone_block_that_is_withheld` fails without that.

## Measurements

8 cores of an AMD EPYC with IFMA, optimization level 2, and a gateway on other cores. The ledger had 8 shards and 151,741 transactions with simulated
proofs in 5,245 blocks. The versions ran in turn.

| | Transactions/s | CPU seconds |
|---|---|---|
| Before (5280573) | 30,700; 35,400; 28,800 | 23.6; 24.2; 23.6 |
| With the saved state and the queues | 26,300; 29,700; 31,100 | 24.9; 24.1; 22.8 |

Both exceed 20,000/s, so this change gained no speed and none was sought. The earlier figure of 5,300/s was for 2 shared cores. The audit uses only 4.5 of the 8
cores here, because each of the 8 shards downloads, verifies and executes in turn. 64 shards at the peak have more blocks for each transaction, and were not measured.

In the test of a follower, with a second source that withholds the new blocks, the violation was reported 0.6 s after a forged proof became available, 0.4 s after a
double spend and 1.0 s after an invented batch. That is one run without a network.

## Details as of release 0.4.0

A gateway cannot forge a block, but it could serve only a prefix of a chain. The audit therefore requires, for every chain, a
certified block from its own start time or later, every block up to the newest that any gateway proves (unless `--until-ms` is given), and
then every block that a verified block cites. It changes gateways whenever
one fails, has no new block or sends a bad certificate. If no gateway extends a chain when asked after 15 epochs, the chain is listed in
`stale_chains` and the audit fails.

This relies on the auditor's clock. A chain is also stale if its last verified block is dated over 10 minutes ahead of that clock.

To audit a halted network, or up to an agreed time, pass `--until-ms` with a Unix time in
milliseconds; a time that is not after the genesis is an error. Each chain then ends at its first block from that time whose date no later
block corrects, so the later blocks are downloaded but not executed. `--gateway URL` replaces the gateways of the network file, of which
one with an unusable URL is skipped with a warning.
