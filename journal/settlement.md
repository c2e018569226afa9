# Settlement across shards

## Problem

A burn on one shard must become exactly one mint or one refund, within 3 epochs, while nodes learn neither party nor amount,
and each epoch must mix thousands of transfers. The arithmetic that rules out the obvious design: 8,000 receipts/s over
64 x 63 ordered shard pairs is 2 receipts for each pair and second at peak, and one in 5 minutes at the yearly average.

## Options

These were compared by analysis. Only the last was built.

| Design | Mixing set at peak | Why not |
|---|---|---|
| Public destination, one batch for each shard pair | about 2 | The same commitment appears at burn and at mint |
| The wallet submits a mint with a second proof | 8,000; 13 off-peak | Settlement needs an online wallet, and verification grows by 40% |
| A verifiable mixnet in the parents | 8,000; 13 off-peak | Threshold keys and 4 sequential shuffles in each epoch |
| **Hidden destination, one global receipt tree, one accept mask for each batch** | every transfer ever certified | A payee cannot find its notes by reading one shard |

With the chosen design no per-transfer mint exists: every shard adopts the same receipt root. Replay protection is two
monotonic counters (batch index, minted epoch), so a leader failover has nothing to repair.

## Decisions made while building it

**Every root block is a seal.** The alternative was a root that makes 10 blocks/s and marks some as seals. It would need two
kinds of header and would store 10 times more when idle. A leader with nothing to seal lets its view be nullified instead,
which keeps leader timeouts short. The early seal at 2,048 transfers is a validity rule, so a Byzantine leader cannot shrink the
mixing set by sealing often. It can still leave reports out of its own seal; the next honest leader includes them.

**Root stalls are measured with an active-time counter in the seal.** A shard copies the counter of the epoch that it minted
into its own header, so the root needs no table of past epochs, and a wallet computes the same lag from one certified block.
A gap between seals counts for at most 2 epochs.

**Zones skip shard blocks without a batch.** A report is one certified header, and the batch counter shows a gap. Forwarding
every header would have made a zone's catch-up after a partition proportional to elapsed time instead of to payments.

**The root checks each shard's batch order again.** It costs one comparison for each batch, and a batch decided twice with two
masks is the one fault that lets both payer and payee spend a receipt.

**The negative-pool check is safe without a consistent cut.** A shard can unshield a receipt only after it minted the seal that
decided it, and that seal already holds the source's status with the shielded amount.

**`rho` travels in the payee ciphertext.** The other option sends each transaction's first nullifier to scanners: 16 bytes for
each output instead of 32, of 281. The circuit already forces the right `rho` into the commitment, so the payee needs no check
beyond the opening, and a batch becomes a flat list of outputs that a private lookup can serve row by row.

**The payment id is in the payer ciphertext** (52 bytes for each output). A wallet restored from its mnemonic then has the same
history ids, and a repeated `--id` pays once even after the wallet's disk is lost.

**Keys do not depend on the network id.** The first draft mixed it in. That is circular: the genesis names treasury accounts,
and the network id is its digest. Addresses and signatures are bound to the network instead.

**One state commitment for everything.** Nullifiers, accounts and anchors are entries of one key-value space under one LtHash,
so a snapshot is a stream of entries and one comparison.

## Considered and left out

A second hash link from each block to the last non-empty block would let nodes delete idle blocks. At the target volume
(0.5 transactions/s on each shard, 32/s at the root) about 40% of shard blocks and all root blocks are non-empty, so it would
save little, and the audit could no longer check anchor expiry or masks, which depend on the deleted headers.
