# History in range files

## Problem

Blocks shared one fjall database with the state, and only the state was scrubbed. One failed read of an old block discarded the whole
store, and that node's backfill then hit the next node's damage. Three flipped bits on each node lost a shard's history, although every
byte had 9 intact copies. `/ready` ignored gaps, so wiping nodes in turn lost blocks too. At the average load almost no zone or root block
was idle, so `retention.md` pruned little: a root node was extrapolated to 1.5 TB a year.

## Decisions

**No block stays in fjall.** The first design kept recent blocks there and moved complete ranges out. But a damaged fjall block fails every
compaction that touches it, and fjall cannot drop one block. So recent damage would still have stopped the node, and the state could not
have been replaced without losing the newest blocks. New blocks now go to append-only log files with the frame format of range files.
The cost is one more sync for every 32 blocks, and that state and history can differ after a power loss. Both directions are harmless:
missing blocks are a gap, and extra ones are replayed.

**Gaps are derived, not stored.** The earlier list of gaps was a record that could itself be lost. Now a gap is any height up to the head
that no file holds. Only known damage needs a mark, so that a restart does not report a complete history.

**Checksums correct one byte in each KiB.** With one checksum for each frame, one flipped bit on each node anywhere in the same frame
destroys all ten copies. That is likely in a young history of a few frames.

| Option | Finding |
|---|---|
| Vote on each byte among peers | Nodes hold different certificates of the same block, so their files differ. Not built |
| Reed-Solomon parity in each frame | About 3% more disk, and also covers lost sectors, which peers cover already. Not built |
| **A 64-bit checksum for each KiB, and a search through all 2^18 changes of one byte** | 0.8% more disk and 15 lines. **Chosen** |

**Pruning needs active time.** A 3 s step of all clocks made recent blocks look a year old. The local clock alone is no better, because
it steps together with the others. A count of heights cannot be converted to time, since a busy chain makes 16 blocks in an epoch. The
root's active time grows by at most 2 epochs for each seal, and every header carries it. A block dated in the future stays whole, or
readers would refuse it until that date.

**The backfill runs backwards.** Each frame is then checked against its stored child, so blocks that 7 replaced keys have certified cannot
stay. Concurrent runs start without a child; when two runs meet and disagree, the lower one is fetched again.

## Measurements

`shardnote-bench history`, for 1 billion transfers on 64 shards. One run each, with a load average of 70 to 100 on 32 cores, so CPU times
differ by 20% between runs.

| | Shard | Zone | Root | Gateway |
|---|---|---|---|---|
| Whole blocks with zstd, GB | 112 | 527 | 757 | 12,119 |
| Pruned without compression, GB | 47 | 101 | 432 | 4,261 |
| Pruned, zstd level 1 with all digests, GB | 38 | 34 | 133 | 2,813 |
| Pruned, level 6 without derivable digests, GB | 32.2 | 20.9 | 121 | 2,348 |
| **Pruned, level 3 without derivable digests, GB** | 32.2 | 22.3 | 125 | 2,366 |
| Rewrite at level 6, core-hours | 0.25 | 0.66 | 2.4 | 24 |
| Rewrite at level 3, without checking pruned blocks twice, core-hours | 0.17 | 0.51 | 1.6 | 17 |

The last two changes were not measured apart. The packs of `retention.md` subtracted and transposed rows; plain zstd meets the targets of
35, 35, 150 and 2,500 GB, so that code remains only as a decoder. An uncompressed `GetFrame` would take a gateway 9.5 h at 1 Gbit/s, so
the gRPC response is compressed at level 1. Nodes have the bandwidth, and save the sender's CPU instead.

One shard at 500 transfers/s with simulated proofs: its 10 nodes were wiped in turn, each after the last was ready, which took 3.6 to 7.1 s
for 49 to 84 MB. All 75,000 transfers settled, and the audit passed through a new gateway. It passed again after 3 and then 8 more
flipped bits on every node.

## Mistakes

- The migration first emptied the old tables with fjall's `Keyspace::clear`. That writes a journal entry that our own journal check does
  not know, so the *second* start found every store corrupt, and no space was freed. The fixture tests started each network only once.
  It now drops the tables' files, and the tests open each store again.
- A gateway waited only for the shard's block of an old epoch. With that shard cut off it waited for ever, although the backfill had
  meanwhile fetched the zone's copy.
- A start with the wrong key claimed a new history directory for the wrong chain. A directory without blocks now has no owner.

## Details as of release 0.4.0

### Damage

Every read verifies the checksums. A scrub also reads all files from the disk, at 1 MiB an epoch on a node and 4 MiB on a gateway, or
faster if a pass would otherwise take more than 302,400 epochs (3.5 days). It repeats at most every 300 epochs.

| Finding | Response |
|---|---|
| At most one wrong byte in each KiB | The checksum identifies the right byte, and the frame is stored again. No other copy is needed |
| More damage, an I/O error, or a missing or truncated file | The heights of the affected frames become a gap, which the backfill fetches. All other frames stay served |
| The error was transient | Damaged frames are read again every half epoch, or as rarely as every 32 epochs if the attempts are slow, and served again once that succeeds |
| A damaged index | It is rebuilt from the frames |
| A log file without an index is unreadable, empty or has a damaged frame header | The history's height is *unknown* until a retry reads the file, or the chain has passed its range (rule HISTORY-1). `ListChainTips` and a recovery report that |
| Blocks that a power loss has dropped | They are a gap like any other |

History is *complete* when every height up to the newest block is stored, with no known damage. `/ready` requires that, so wiping
nodes in turn, each after the last one is ready, loses no block. A disk that reports damage repeatedly should be replaced.

### Backfill

Gaps come from damage, from a node's snapshot and from a gateway's checkpoint. They are fetched with `GetFrame`, newest first, in 4
concurrent runs of up to 2,048 heights from different nodes.

- The next source is the one that was fastest for each block. A slow or faulty one is tried again after 30 epochs.
- A node asks a further source after twice the time of its last frame, at least 2 epochs, and doubles that delay for each one. A late
  response still counts. After a frame that took over an epoch it pauses as long, and a catch-up delays each frame by up to 30 epochs,
  or 2 until a quorum has answered.
- The gateways of the network file are asked only for what no node has sent.
- A frame is stored once its certificates and body digests verify and its last block is the parent of the following stored block. A
  stored frame that fails that link is fetched again. So 7 replaced keys cannot substitute old blocks.
- A fetched frame counts as stored only after a sync.
- On a node, verification takes at most half of a core, and rewrites a third. On a gateway, both share half of the cores.

Nodes serve frames in every phase. Each peer has its own queue of 5 requests, the peers take turns, and none gets more than half of
the time.

### Stores of earlier releases

Stores of versions 1 and 2 hold their blocks themselves. The first start copies them to log files, reads the copies back, and only
then clears them from the store, which frees their space by the next restart. It needs as much free space as the store uses, and the process answers only afterwards. An interrupted
copy continues at the next start. A block that cannot be read becomes a gap, and the old tables stay until a start finds it filled.
