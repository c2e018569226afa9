# Record tables after a restart and during a stall

## Problem

A wait whose next table was gone ran a complete sync. That is harmless for one phone that was asleep. But a
[restart of all operators](bugs/waits-miss-payments-after-a-power-loss.md) and a [stalled shard](bugs/zone-return-starts-a-sync-in-every-wait.md) lose the
tables of all waits at once, and the syncs then time out.

## Choices

None of the alternatives was built. Their figures are derived, for 20,000 transfers/s.

| Choice | Instead of | Reason |
|---|---|---|
| Build old tables only on demand, newest first | Replaying 35 epochs at each start | That is 1.4 million outputs from ingest for each restart of each process, before the first live table. A rolling restart needs almost none of them, and a power loss only the seconds in which the chains outlived the operators |
| Read them from ingest | Writing tables to disk | 14 MB/s on machines that need no disk, and a power loss would drop the newest ones, which are those that waits need |
| Steps that start at the first seal of an interval | Any seal | Only there is the end of a tick known without earlier outputs, so all operators get equal tables |
| Refuse a stream as `not_ready` meanwhile | Starting it at the live tables, and filling the gap later | A reader has one position. A refusal costs no pass, and the wallet already retries it |
| Keep the tables that a shard has not minted | Building them again at its mint | 30 s of outputs for each process, just when ingest has the zone's backlog |
| The same | Sending answers ahead of the mint | The wallet would have to store records that it cannot verify yet, in the same way whether or not it has one |
| An invoice that is issued during a stall starts at the root's newest seal | Only keeping the tables | Its cost would grow with the stall, and end in a sync after 88 s. A healthy wait starts at its shard's mint as before |
| The mint ends a stream of checkpoints | Moving it into a cohort | The new stream passes the usual admission, and the protocol stays the same |

No request depends on a payment in either case. A client can cause each old table to be built at most once after a start.

## Limits

A stall that outlasts 80% of the limit on tables, which is 88 s at the peak, still ends with a sync in a wait whose position is over 16 epochs old at a
new stream. Waits of whole wallets are such waits, and they sync every 30 epochs anyway. A restart during a stall of over 35 epochs has the same effect, and so has a stall
of over 2^18 leaves for every wait.
