# Recovery

## Problem

Simplex trusts its vote journal. A node that starts without it, or with an old copy, can sign a second, conflicting vote,
and with 3 Byzantine nodes that forks the chain. The library has no protection, and no transfer of application state. Yet an
ordinary restart of all 10 nodes must resume with nobody left to follow.

## When a node may vote again

| Option | Finding |
|---|---|
| Submit a nonce, and wait for a finalized block that holds it | Safe, but needs a new kind of entry at every tier, and cannot tell a rollback from an ordinary restart |
| **Sync the mark, with its last 48 votes, before each vote** | Two more syncs per view on the voting path. **Chosen** |
| Only a reservation of views, synced rarely | Cheap, but a rollback within the reservation goes unnoticed |
| A reservation of 16 views, synced, and the last 48 votes, written without a sync | One sync per 16 views, but a rollback that comes with a power loss goes unnoticed. Used until c9c003d, where simulation seed 364 cut the power of a whole committee, rolled back disks, and two nodes notarized two blocks in one view |

Peers also return the last vote that they received from the node. That covers a rollback of the mark too. With no usable mark,
the bound is the peers' own reservations: a vote in view v needs a certificate of v - 1, which an honest peer among any 7 has
signed.

A wrong guess: the first version took the highest reservation of the first 6 peers, with a timeout of 60 epochs in case one
lied. The multi-tier simulation showed that a power loss plus an empty disk takes this path, and that one liar then kept the
node out for all 60. The bound is now the 7th lowest of all reports: 6 peers can share only the 3 Byzantine members
with a certificate's signers, which was a second mistake.

The node deletes its journal and block cache only after the chain has finalized a view above every possible vote. Nothing in
them can matter then, so a software fault on all nodes cannot make them delete a block that is still needed.

## One start path

Backfill in marshal walks from the tip to the last processed block, so it holds the whole gap before it executes anything.
The node instead downloads certified blocks in height order before it starts consensus, and stops consensus to do so again
when it is 32 blocks behind. Every start, restart and resynchronization is then the same code.

Commonware panics when a write fails, and fjall refuses writes after one. So the process is crash-only: it drops its runtime and
store, and starts again from disk. A check for 32 MiB of free space usually stops signing before that.

## Snapshots

Clearing the state table first was the plan. fjall 3.1.14 replays a clear on reopening and drops what was ingested after it, so
the node merges sorted parts over the old table instead. That also makes a second attempt, after a lying or dead peer, simple.
The entry count is in the state digest; without it a peer could fill the disk before the hash fails.

Measured once, on real processes: a node with an empty disk, a state of 31.7 million entries (1.2 GB), 313 transfers/s with
simulated proofs. **The machine's load average was about 140 on 32 cores**, and the shard itself missed its timeouts.

| | |
|---|---|
| Snapshot | 172 s |
| Start to voting | 183 s |
| CPU time of the node | 79 s |
| Peak resident memory | 370 MiB |

A second run, with 2.6 million entries when the machine was less busy, took 2.2 s for the snapshot and 3.2 s to vote. fjall
pins the filters of ingested tables only on opening, so after a large snapshot the node restarts, which took 0.08 s of that.

The target is 120 s for 31 million. The CPU time suggests that one free core meets it; that has not been measured. The download uses one peer
and one request at a time.

## Slow sources

Sources took turns, in index order. A peer that answered just within the timeout thus added 2 s to every round of catching up. A
busy chain grows by 30 blocks in that time, and the node must get within 8, so it never voted. Backfill kept a source that sent one
block every 2 s, and a snapshot source could take 6 s for every 16,384 entries: 3 hours for 31 million.

| Option | Finding |
|---|---|
| A fixed minimum rate | A node on a slow link abandons every honest source too, and never finishes |
| Ask two peers and take the first answer | Doubles the traffic, and a peer wins by sending one block at once |
| **Blocks: rank peers by their time per block** | Needs no threshold. Measurements expire after 30 epochs; otherwise one timeout of each honest peer would leave a slow one first for good. **Chosen** |
| **Snapshots: a minimum rate that halves after every 4 failures** | Ranking cannot work, because a change of source starts again. 3 Byzantine peers cannot lower the rate. **Chosen** |

A snapshot keeps no verified progress: only the hash of all entries is certified, and two peers hold different heights. The merge
does keep the written entries. The worst case is 3 sources that stay just above the rate and fail at the end, 16 minutes at 31 million
entries.

## The reservation

The mark also reserved 16 views beyond each vote. That had saved 15 of 16 syncs, and none since every new vote is synced. It only
kept a node out for longer, and stopped a chain whose wiped nodes had voted in nothing but final views. It is gone, with the
`Durability` of `MarkStorage`. An old record holds a higher bound in the same field, which is still true.

## Resuming after 4 or more lost journals

| Option | Finding |
|---|---|
| Run `--initialize` again | The nodes vote from their head. They can nullify a view whose finalization only they had seen, and the chain then skips a saved block |
| A new genesis from a snapshot | Changes the network id, and with it every address and every other chain's trust |
| Operators agree on a view | A typing error forks the chain |
| **The node asks all 9 peers for a resume view V** | **Chosen** |

V is above every finalize vote of the voting peers, and not below any of their votes. With at most 6 nodes lost, every old
certificate has a signer among those peers. So no finalization exists at V or above, and no certificate above V. A resumed node signs
nothing below V, which leaves the old certificates as the only ones there: no view with a finalization can be nullified. In V an old
notarization or nullification may exist, so the node only nullifies. Lost votes in V or V + 1 could still complete a certificate if
a peer held them in memory. Hence all nodes restart, and a node refuses to resume while a peer holds a vote of it.

That restart also erases the peers' evidence that a mark was rolled back, and the node would then have trusted its old journal. So a
node erases its mark as soon as it knows that it is out of date.

Filtering the vote channel would not be enough, because a node's own vote also leaves inside certificates. The signing scheme refuses
instead. V is in the vote mark, since simplex signs a late finalize vote for an old view, even after a restart.

## Damaged files

On a running devnet, each of these nodes voted again by itself: bytes flipped in the store's journal (1.8 s after its start), in
all of marshal's files (1.0 s), in every file; every file truncated; the directory deleted (1.3 s). On a 100 MiB file system,
a node stopped signing both when it was filled at once and when 80 MiB were reserved, and voted 0.2-0.7 s after space returned.

Checksums do not notice a file that is simply gone, and a store that lost nullifiers would accept double spends. Hashing 31
million entries again takes most of a snapshot's CPU time, so after each start a background scan only counts them.

## Growth

The consensus files are bounded. Blocks of all three tiers are kept, because gateways and the audit follow zones from height 0
too. An idle epoch adds 1.7 kB on every tier, 53-54 GB a year, which is more than a shard's transactions at the
target average rate. Two certificates are 60% of it: the block's own, and that of the mint or report in its body. Keeping
only every 64th of the former would save 28%. Much more needs fewer blocks when idle, which is a change to the protocol.

The argument counts every peer that does not vote as one that has lost its votes. That was wrong for a node that distrusts its consensus
files: it is `Rejoining` for 20 epochs and then votes with its journal, so V could be below its finalize votes. It now reports no
progress until it votes.

## Details as of release 0.4.0

### Files

| Path | Contents | Size |
|---|---|---|
| `<key_file>.0.wal`, `<key_file>.1.wal` | The log: recent votes, and the blocks that `data_directory` has not synced | 2 to 4 MiB each with small blocks. The files keep the largest size that they have needed |
| `<key_file>.batches/` | On a zone, the outputs of the blocks in the log, and of the reports that wait for a block | About 16 MiB, and 8 MiB more for each shard with a backlog |
| `data_directory/clock` | The machine's boot time. It may be deleted | 41 bytes |
| `data_directory/store` | The state | About 40 bytes for each nullifier |
| `data_directory/history` | The finalized blocks; see history.md | Grows |
| `data_directory/root-blocks` | On a zone, the root's recent blocks | Up to 4 GiB |
| `data_directory/store.corrupt` | A store that was verified as damaged. The node deletes it once it has found a copy | |

`data_directory` may be wiped or restored from a backup without the loss of a vote. Do not restore or copy the log: a restored one is
safe only within limits. A running node
locks its key file, so a second process with that file exits with an error.

### Phases

The node answers clients only in `voting`, and only once its head includes every block that was final at its start (rule LOG-5).
`GetHead` needs only the latter, and its status, its health and `GetFrame` need neither. Its probes also require verified progress.

| Phase | The node | It ends when |
|---|---|---|
| `catching_up` | Verifies a state that is in doubt. Replays its own history, and downloads blocks or a snapshot | 6 peers have answered, and it is within 8 blocks of the highest certified height, and it has its start bound |
| `rejoining` | Follows the chain and signs nothing, because its log is lost or its head is below the log's floor | Its head has reached its start bound, or the floor |
| `voting` | Runs consensus | It falls 32 blocks behind, or stays behind without progress for 3 epochs |
| `disk_full` | Signs nothing, and still serves its peers | The volumes of the data and of the key have 32 MiB free |
| `diverged` | Cannot execute a certified block, although its state is intact. It signs nothing, changes nothing and serves its peers | It tries again after 60 epochs. Compare its release with its peers', and run the audit |

In every phase the node polls each peer once in each epoch, and a reply counts however late it is. It believes a height only with that
block's certificate. If at most 3 peers show a height and none of them serves its blocks, the node votes without them. Until its chain
has passed that height, it stops voting again only if 4 peers are ahead.

### Failures

None of these needs an operator, except to free a full disk, to remove another chain's store, or to recover a chain on which 4 nodes have lost their logs.

| Failure | What the node does |
|---|---|
| Restart or power loss, of any number of nodes | Replays its log and continues |
| One damaged sector in the log, of any number of nodes | Restores the page from its frame's parity |
| A block in the log is damaged beyond that | Fetches it from a peer |
| A failed write or sync | Restarts within its process, and answers its probes meanwhile. After a failure of the store it reads the whole store, and keeps it if that succeeds within a minute |
| Behind its committee | Downloads certified blocks. Beyond 256 blocks, plus one per 1,000 state entries or per 60 ms of its last snapshot download if that is more, it installs a snapshot |
| Empty or rolled-back `data_directory` | Catches up, from the gateways if no peer has its blocks, and votes with its log |
| The log is missing or damaged beyond repair, or is found to be restored | Rejoins once the chain has passed the start bound from 7 peers |
| Reads of several pages of one log file fail | Rejoins in the same way, and then rewrites both files. Until then it reads them again in every epoch, and restarts with its votes if that succeeds |
| Damaged or missing blocks | Corrects or fetches them, and keeps voting |
| Slow source of blocks | Asks the peer whose last response was fastest for each block. A slow peer costs one response of at most 2 epochs in every 30 |
| Slow source of a snapshot | Waits at most 6 epochs plus 1 s for every 100,000 entries requested, and then starts again with the peer that has failed least. Every timeout after the third, or every 4 failures of any kind, halve that rate. A link finishes if it carries one chunk, up to 2.6 MB, in 60 epochs |
| The store belongs to another chain or network | Refuses to start and changes nothing. An operator corrects or empties `data_directory` |
| The state does not match its head | Merges a peer's snapshot over it |
| The store fails a checksum, lacks a file, or returns `EIO`, `EBADMSG` or `EUCLEAN` for a minute | Moves it aside, and rebuilds it from its history or from a snapshot |
| The state is damaged on all 10 nodes | After 10 epochs without a snapshot, executes its history again from height 0 |
| The key also runs on another machine | Peers accept one connection for each key. A process that they refuse logs that as a possible cause every 10 epochs. If each process has some peers, the committee logs `one key runs twice` with the seat. A process that sees a vote of the other stops signing |
| Full disk | Stops signing, logs an error, reports `disk_full`, and resumes when there is space |

A snapshot is checked against the state digest of a certified header (rule BLOCK-4) before it changes any entry. Until then its
differences from the state are in an unnamed file in `data_directory`, so an empty node needs free space for twice the state. The blocks
that it skipped are backfilled, because gateways and `shardnote audit` read every block of every chain. The store
keeps those of them that were in the log until the history is complete.

A node serves one snapshot to each peer, from an iterator that keeps no later write in memory. It expires 60 epochs after the last
chunk that was sent for the first time.

Limits:

- A rejoining node needs 7 other voters, so it counts as one of the 3 failed nodes until it is ready. If 4 nodes of a
  committee lose their logs at once, the chain stops until its operators recover it.
- A restored log, or two damaged pages in its last record, are harmless only within limits.
- A rebuild from history executes every block of the chain on one core.
- Without a writable `/dev/shm`, each start syncs the whole file system of `data_directory`.
- A clock more than half an epoch ahead or behind makes the node count as failed (rule BLOCK-2).
