# Ledger time

**Problem.** Timestamps can be corrected, and four answers relied on them. Each had a test that required its failure: an `unpaid` invoice
was paid after all clocks went back; a restore started after backdated blocks; a tag had a day that no device read; and a shard with a
wrong clock added a table to every sync. Earlier fixes (rule MASK-4, a check of the tag's day against three clocks, and searches around
backdated pages) each covered one wrong clock, and none covered all of them wrong together.

**Choice.** The root's active time already never goes back. Block version 4 adds a constant to it, so that it is comparable with the dates
in old mnemonics, tags and invoices. Anchors and batches expire by it too, so an invoice's outcome is one comparison.

| Question | Options | Choice |
|---|---|---|
| How the root learns a batch's ledger time | The source's mint in the parent seal's status, or a field of the batch header | The field, 8 bytes for each batch. Tables and scanning devices see only decisions, and need the day of a same-shard batch that was sealed days late. The status would also refund a shard's transfers for 2 more epochs after an outage |
| The constant | The first seal's timestamp less its active time, or the greatest offset of any clock of its parent | The greatest. An operator may correct the clock at the upgrade, and a ledger time that is ahead only makes restores start earlier and old invoices expire sooner |
| When a shard has version 4 | At the restart, or with its first such mint | The mint, because a block of version 4 then always has a ledger time. The builder raises its version in `set_mint`, so a mint must be the first entry |
| Who locates a restore's first day | The operators' catalog, or the wallet | The wallet, by the search that scan wallets use. Old page summaries have no active time, and rebuilding them would rewrite every table. Header segments now have 32 headers instead of 256, because each step downloads one |
| The ledger expiry | The date of expiry less the root's offset, or the duration after the newest ledger time | The root's offset, which gives all copies one URI until the next stall. The duration applies if the two differ by over 10 epochs, so a root with a wrong date neither shortens the invoice nor delays its outcome. Using the duration always made the model's copies disagree |
| The days of `recover` | Ledger days or dates | Dates, which is what a user knows. A backdated root can require a wider range |

**Wrong guesses.**

- That no payer could use an old day any more. A shard that is cut off keeps its old ledger time, and its refunded payment still marked an
  index as used, under a day on which a restore does not look that index up. Such a hit now allows no further index
  (`refunded_tag_of_an_old_day_allows_no_further_index`).
- That expiring all anchors at the first mint affects only an upgrade. It also happens in the first epoch of a new network, where the
  simulation's funding waited for a whole anchor window. The checker and the wallets now apply ANCHOR-3 themselves.
- That MASK-5 affects only shards that are cut off. In a devnet test, a shard that resumed from a pause saved its waiting payment before
  its first new mint, and the root refunded it. Leaders now wait for a recent seal after a stall. They wait only 3 epochs, because a shard
  that is also cut off must still save same-shard payments.

**Cost.** A stall of the root delays `unpaid` by its duration. A shard that cannot mint has its cross-shard transfers refunded even if
its reports still arrive; wallets refused those already.

**Not solved.** Tags that were saved under wrong dates before version 4 stay in their tables, so a payment that was missed needs one
`recover`. Nodes cannot verify tags, so a payer who skips a counter is still found only by `recover`, and only the device that runs it
credits the request.

## Details as of release 0.4.0

*Ledger time* is the root's running time plus a constant (rule SEAL-4). It starts at the date of the first seal of block version 4,
never goes back, and stops while the root does. So it falls behind the date by every stall, which needs no action. A shard has the
ledger time of its minted seal.

| Uses | For |
|---|---|
| Both times | The expiry of anchors and of requests, and the refund of a late batch |
| Only ledger time | An invoice's `unpaid`, the days of tags and tables, and the start of a restore |
| Only dates | The history, and the days of `recover` |

A shard that has not minted for 10 epochs has its cross-shard transfers refunded (rule MASK-5). After 120 epochs, its next mint also
expires the transactions that wait at that moment. After a stall of over 5 epochs, a shard's leaders therefore hold transactions back
until they have a recent seal, for at most 3 epochs.
