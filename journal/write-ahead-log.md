# The write-ahead log

## Problem

A node kept its votes in three sets of files: simplex's journal and marshal's block cache in the data directory, and a vote mark beside the key
that only told whether the journal was current. One flipped bit in the cache header of 4 nodes made them panic at every start, and
`--allow-resume` did not help, because their votes were intact. A wiped data directory cost a node its votes, so 4 wipes halted a chain.
Which files were durable was decided by substrings of marshal's partition names.

## Where the votes live

| Option | Finding |
|---|---|
| Keep the files, and delete a damaged cache alone | Fixes one symptom. A wipe still loses votes, and each vote still syncs two files |
| A lease of views beside the key | In an exhaustive crash model, a node nullified a view, had its disk restored, and finalized it. Waiting for the lease to end halts a restarted committee |
| **One log beside the key, with votes and unsynced blocks** | **Chosen.** The data directory then needs a sync only every 32 blocks |

The price is that the key's volume must be fast and must never be restored. After a power loss of all 10 nodes, each also reports a height
up to 32 blocks lower until marshal has finalized the logged blocks again.

## Surviving a damaged sector

A chain of checksummed records cannot tell a damaged last record from a torn one, and any earlier damage loses the log. On 4 nodes, that
would be the old halt again. These options were compared by reasoning; only the last was built.

| Option | Finding |
|---|---|
| A second file as a mirror | Two syncs for each vote |
| Each vote record twice in one write, blocks once | The ten logs have similar layouts, so damage at one offset can hit one notarized block in all of them. No peer then has it |
| Everything twice | Doubles the bytes of blocks |
| **A parity page for each frame, and a header in each page** | One sync, and one more page for a record or block. No length field or file header exists whose loss hides other pages. **Chosen** |

Three cases needed more than parity:

- A torn snapshot can be readable although its blocks are not, and the next rotation overwrites their old copies. So a rotation syncs its
  blocks before it writes the snapshot.
- A torn write that lacks one page is readable, but has no redundancy left. So the first write after a start is a snapshot.
- Simplex repeats a replayed nullify vote without a sync. So consensus syncs the log once before it starts.

The store records the last synced *vote*, not the log's sequence number. Sequence numbers start again when a log is replaced, and mean
nothing in a data directory that was copied from another node. A vote also takes the same check as one that a peer holds.

## Noticing a rolled-back state

Restoring one old manifest pointer on 7 nodes made them vote without a nullifier, and a note of 50.00 paid 98.00.

| Option | Finding |
|---|---|
| Write the height into every table | Does not work: fjall replays its journal over the old table, so the newest height is there and the hole is before it. `store/tests/rollback.rs` shows that |
| Hash the state at every start | Its time grows with the state, at every restart |
| **Link each state batch to the previous one** | The start parses the journal anyway. A broken link only requests the hash, so a false alarm costs time and no data. **Chosen** |

A repair of fjall's journals and trees in place was designed and dropped. With blocks in their own files the store holds nothing that
cannot be recomputed, so a damaged one is replaced whole.

## Certified heights

Taking the highest certified height stops three liars from making a stale node ready, but lets one liar halt a restart: after a power loss
it shows a certificate that honest stores have lost, and withholds the blocks. A node therefore gives up on a height that at most 3 peers
claim and none serves. Its signers' logs bring the block back.

## `syncfs`

Commonware's runtime calls `syncfs` on its storage directory at every start, with no setting against it. The node stores nothing there any
more, so it passes a directory in `/dev/shm`. The alternative was to maintain a fork for one line.

## Measurements

Each is one run. The wall-clock times come from a 32-core machine with a load average of 80 to 95, on tmpfs.

| Test | Result |
|---|---|
| Deterministic committee, 20 simulated seconds of load | 681 syncs of the log for 333 blocks, or 2.05 for each; files of 1.2 MiB |
| `simulate --seed-count 48` | No violation |
| `simulate --seed-count 12` without the log's sync | 8 seeds fail, 2 of them with conflicting votes |
| 30 nodes of the previous release killed under load, then started with this one | 30 intact logs, and no node had to rejoin |
| Hashing a state of 1 million entries | 2.0 s |
| A damaged store of 1.9 million entries on a 130 MiB volume that was 54% full | Voting after 3.9 s, and 54% full again. The volume used to fill up |
