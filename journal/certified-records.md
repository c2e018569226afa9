# Certified records at a constant rate

## Problem

A waiting light wallet polled a window of 30 epochs with two queries in every epoch. One invoice took 398 KB, 127 requests and about 400
gateway core-ms on an idle devnet, and at the peak each poll would pass over 600 MB. The standing queries of 8c402dd were cheap, but
showed only an uncertified `attested`, and `paid` after 26 s.

The targets at 20,000 payments/s are 235 KB and 12 gateway core-ms for a wait of 30 s, and `paid` within 1.2 s of Pay.

## Roofline

| Part | For a wait of 30 s at 40,000 outputs/s |
|---|---|
| Passes | 4 operators × 1.2 million rows × 1,088 bytes = 5.2 GB times selections. That is 1.5 core-ms at two `gf2p8affineqb` in a cycle |
| Messages | 75 writes to the wallet at 8 µs, a TLS handshake and 3 HPKE keys: 0.9 core-ms |
| Bytes | 75 × (record 1,040 + certified header 950 + new tree nodes) |

Hiding when a proof of B bytes arrives within T seconds, with a delay of at most d, takes B·T/d bytes. So the 235 KB fix the interval at 0.4 s.

## Choices

| Choice | Instead of | Reason |
|---|---|---|
| An update holds the roots of the new subtrees | A checkpoint with both frontiers, two paths, and the groups above the seal | About 0.6 KB instead of 3 to 7. The wallet's own hashing gives it the frontiers and every group, and the gateway hashes nothing for a wallet |
| A record holds 3 levels of the receipt tree, only within its table | 4 levels | The table is a function of its own leaves. A fourth level adds 96 bytes to every row of every pass, and saves about 64 of an update |
| One table of up to 24,576 outputs for each 0.4 s | Tables of 6,144 | 6.5 records a second would take 250 KB without any header. A pass reads only the stored rows, so the capacity costs only 3.8 KB of upload |
| The first seal of an interval ends a tick, and so does every seal of a quiet interval | A timer, or the last seal of an interval | All operators decide alike, and at once. With only the first rule, a lone payment could wait a whole epoch for the next seal |
| Tables are named by leaf positions | Epochs | An idle ledger has no tables, a gap is one comparison, and an old checkpoint on a quiet ledger needs no sync |
| The entry gateway holds an answer until the shard has minted it | Sending both at once when each is ready | One write for each tick, and no pending records in the wallet. The pass overlaps with the mint |
| The wallet verifies and stores every checkpoint | Doing so only with a record | The leaf counts of its next request would show when it was paid |
| A record's own groups stay out of the checkpoint's | One map | They could save the request for a path after another process has moved the cursor, only when paid |
| The BLAKE3 path stays, and replaces the tag | A record that only the Poseidon paths verify | No leaf covers a batch's times or the ciphertext, and the entry gateway alone could flip their bits |
| The wallet replaces its stream when it has issued a request | Guessing the next tag keys | The entry gateway sees the issuing anyway, and no guess fits two lifetimes |
| A server stream | A WebSocket | The wallet never reacts, and gRPC-Web has it |

## Syncs

A sync at the peak costs more than the whole budget of a wait: its query for note rows alone returns 320 KB. A new invoice needs none
before its wait, because the stream starts at the checkpoint of its issuing. `request --wait` keeps its final sync, because its exit
status must count a payment that the records miss. An application that syncs on its own schedule uses `watch_request`.

[deferred-checkpoints.md](deferred-checkpoints.md) later removed most verifications, and the final sync of a new sale.

## What got worse

Polls rotated through all tags over a window of 30 epochs, and so found an invoice of another device within about 20 epochs. A
standing query sees a table only once, so rotation is useless, and such a payment waits for the periodic sync: up to 30 epochs.
A poll also noticed every corrupt byte. A corrupt record looks like that of another key, so it costs the same delay.

## Measurements

[docs/records.md](../docs/records.md#measurements) has the cost at the peak: 11.1 core-ms against a roofline of 2.4, and 193 KB. Of the
passes, 72% is the kernel, 13% its transposition and 5% the compression of selections. The messages take 75 µs for an update with its peers' answers,
61% of it in the operating system, which on loopback includes the receiver's TCP. No function of ours has more than 2%, so the next step
is fewer wake-ups: a cohort polls for the mint every 10 ms. A first run with 8,000 waits, at a load average above 100, served only 2,056 to their
end. It recorded no cause, and the next run served all.

`shardnote-bench load --shards 2 --seconds 20`, with simulated proofs, one run each on 16 shared cores, before the fix below:

| `--rate`, `--member-rate` | Pay to `paid`, median and p99 | Cross-shard settlement | Payee's KB | Gateway core-ms |
|---|---|---|---|---|
| 100, 15 | 642 and 1,140 ms | 544 and 865 ms | 376 | 81 |
| 500, 50, with 14 of the 16 cores busy | 6.9 and 15 s | 1.5 and 3.5 s | 343 | 74 |

A wallet stores one update at a time. One that takes longer than 0.4 s for each falls behind, which probably explains the second row.

## Wrong guesses

- The bytes of those runs were twice the estimate. We suspected a hidden sync, but the busier ledger cost less. `Frontier::rewind` asks for a group
  even if it holds no old leaf, and an update omits the groups below an aligned subtree. So the wallet fetched a path after such updates, paid or not.
  The tests had filtered `GetSpendContext` out of their calls. `updates_keep_old_notes_spendable_without_a_request_for_a_path` covers it.
- The first privacy test of a failover failed one operator for two wallets, and their traffic differed. They had different peers.
