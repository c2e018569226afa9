# Certificates without key-change history

[votes-name-keys.md](votes-name-keys.md) replaced the transition of an old key and the rules for first views below.

## Problem

A certificate carried every key change since genesis, and each verification checked all their approvals again. The 33rd change was
refused, and a first view that was too great blocked all later changes. Replaced keys were refused by each node's local knowledge, so
a report could be valid for its leader and invalid for all voters, which stopped a zone.

| Changes | Carried: bytes, verification | Named by an id: bytes, verification |
|---|---|---|
| 0 | 488, 0.17 to 0.18 ms | The same |
| 10 | 5,498, 2.1 to 2.4 ms | 524, 0.17 to 0.18 ms |
| 32 | 16,520, 6.0 to 6.5 ms | 524, 0.17 ms |
| 1,000 | Refused | 524, 0.15 ms |

`cargo run --release --example format_costs` printed these: the shortest of 200 runs, twice, on a 32-core machine with a load average
of 65. Loading a network file still verifies each of its changes once.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What a certificate holds | The whole list with a cache: the size still grows. A count: an approved but abandoned change has the same count as the real one | A hash of all changes up to the last one whose key has signed |
| How a client gets changes | A retry after a failed verification, at every call site. All chains' changes in advance: a wallet needs 2 of 73 | The client fetches what a response names before it returns the response |
| Where a chain commits to cited keys | The state digest: pruned blocks reproduce it, and would each need the keys | Its own header field, with the height of the last change. That block is never pruned |
| When a chain records a change | At any certificate: one of a distant descendant would make the blocks before it invalid | Only at a certificate of the cited header itself |
| When an old key stops | At once, as before. A holder of both keys can add the new signature to one certificate and keep voting with the old key until the others restart. The parent could never accept those blocks, and cannot skip them | After 2^20 blocks or 3 further changes. Until then a stolen key still counts as a faulty member |
| Correcting a first view | A revocation message, which needs its own order | A second change of the same seat may have a lower first view |

Increasing first views had also prevented replays: if a seat returns to a former key, an old approval matches the keys again. So a
change whose first view is not the greatest so far also signs the previous change's id.

The limit did not go away entirely. A captured committee can approve changes without end, so there are at most 16,384 in all, and
64 in a block or message. A test with 70 changes in a row showed the price: a chain cannot cite a committee that is more than 64
changes ahead of its record.
