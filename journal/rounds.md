# One shard block for each seal

## Problem

Every chain spaced its blocks by 60 ms. A cross-shard transfer therefore waited four times, and a shard made 16 blocks a second, whose
fixed cost was most of its CPU time.

## The model

A Monte Carlo model of 64 shards at 20,000 transfers/s gave these cross-shard p99s, in ms. Its steps are independent, with more
variance at 55 and 70 ms.

| Pacing | Step of 38 ms | 45 | 55 | 70 |
|---|---|---|---|---|
| 60 ms on every chain | 445 | 484 | 572 | 705 |
| The root counts the shards that have minted the last seal; a shard waits 180 ms | 355 | 478 | 695 | 875 |
| Parents count the children with a waiting batch, and wait 50 and 40 ms for the others | 355 | 506 | 624 | 731 |
| The same, and a shard waits 260 ms | 355 | 436 | 615 | 734 |
| **Parents wait 25 and 20 ms; a shard waits 180 ms** | 355 | 543 | 580 | 770, and 722 with a collection of 185 ms |
| The root seals by count alone; a shard waits 100 ms | 439 | 465 | 560 | 705 |

Counting mints makes one slow round delay the next. Counting batches needs no round numbers, and falls back to overlapping rounds. The
last row keeps 14 blocks a second, against 7 to 9.

## On machines

16 shards took 5,000 transfers/s for 20 s on 20 machines of 5 cores in four sites 20 ms apart. A patched build sealed at 512 transfers,
so that seals were as frequent as at full size. Proofs were simulated and really verified, at opt-level 2. Each figure is one run.

| Waits of shard, zone and root | Cross-shard p50 / p99 | Saved p50 | Shard blocks/s | Shard step | Zone step | Smallest seal |
|---|---|---|---|---|---|---|
| 60 ms on every chain | 532 / 803; 557 / 792 | 162; 167 | 17 | 70; 73 | 96; 100 | 195; 513 |
| 190, 50, 40 | 450 / 705 | 179 | 8.9 | 63 | 61 | 514 |
| 190, 25, 20 | 449 / 669 | 182 | 9.3 | 64 | 61 | 514 |
| 260, 50, 40, with a longer proposal window | 442 / 658 | 194 | 6.8 | 61 | 56 | 514 |
| 60 ms on every chain, on other machines | 533 / 803 | 157 | 16 | 69 | 90 | 354 |
| **180, 25, 20**, on those machines | 440 / 688 | 174 | 9.6 | 64 | 61 | 512 |

The model predicted no gain at such steps. It omits that fewer blocks free the processors, which shortens every step.
In the last two rows a shard node used 0.28 and 0.24 cores.

## The worst case

The bound against Byzantine leaders had four block intervals and 150 ms of collection, or 390 ms. Each wait now counts from an arrival,
so the intervals are gone, and the same 390 ms go to the shard (180), the zone (25) and the root (185). A wait of 260 ms would raise the
bound to over 3 epochs. The collection must exceed the shard's wait: with 150 ms, the model's smallest seal at steps of 70 ms mixed 1,441
transfers, and with 185 ms it mixed 2,048.

## Below the peak

Rounds start only when seals are at most 140 ms apart. Otherwise a transaction would wait for a seal that does not come. It would also
share a block with a mint, whose proof could then never be pruned, because one digest covers it and the transaction's proofs. At the
average load mints still have their own blocks, so a digest of their own was not added.

At 32 transfers/s on the 16 shards, cross-shard p99 was 661 ms, and seals mixed 11 to 18 transfers. Rule SEAL-1 is unchanged.

An extra empty seal, once all shards have minted, would show a light wallet its settlement sooner on an idle network. It was not built,
because every seal makes a block on each of 64 shards.
