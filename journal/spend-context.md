# Tree paths for wallets that do not scan

A light wallet needs a current path for each of its notes, and may not name a note. It asks for the path of the leaf at its old leaf
count, which holds every group that has changed on the paths of all older leaves. A gateway must therefore give the path of any
leaf, and before it stored only the frontier of each seal.

| Option | Verdict |
|---|---|
| Groups in the archive's store, written with each block | Not built. Migration, backfill, power loss and damage would each need their own rebuild |
| Only the levels above the leaves | Not built. It saves three quarters of the bytes, but each path then reads and hashes blocks |
| **One file for each tree, with each complete group at a computable offset** | Chosen. It takes 45 bytes for a leaf (derived) |

A record that is missing or fails its checksum is computed again from its children or from the archive. That one rule covers the four
cases above. Past frontiers follow from the same groups, so the stored frontier of each seal was removed.

`SubmitAndFollow` finds a transaction by its first nullifier, not by its id. That needs no hash for each transaction, and it also
recognizes another device's successor of the same head, which ends the stream.

One mistake was found before release. Both events first started at the request's leaf counts. The new head lies beyond those counts,
so the groups that completed between the two events were missing from its path. The second event now starts at the first one's
checkpoint.

## The cost of a payer

A path had all 19 levels. For each of a payment's 8 paths, the gateway hashed the frontier's edge to get the upper siblings, and the wallet
hashed them again, although the checkpoint's frontier already determines them. Each new block also woke every follower for a task and a
blocking read.

`measure_roles` runs payers against serving processes of one core each, beside a mock ledger of 64 shards at 20,000 transfers/s. A payer
connects without TLS, fetches a spend context, and follows a transaction that is already minted. No proof is made or verified. Each row is
one run with three samples of 1.5 s, at `opt-level = 2` on a shared machine. The runs were not alternated.

| Step | Payers/s of one process | Of four | Core-ms for each payer, without the 0.12 cores of following |
|---|---|---|---|
| Before | 276, 320, 334 | 1,159 to 1,422 | 2.4 to 3.0 |
| Paths end at the frontier; statuses are varints; no repeated proof or empty batch node | 551, 587, 666 | 2,512 to 3,195 | 1.1 to 1.5 |
| Reads from memory run at once, and only a miss takes a blocking thread | 677, 994, 1,012 | 3,374 to 3,858 | 0.9 to 1.3 |

A real `send` on a new devnet of 2 shards exchanged 18.1 to 18.5 kB with its gateway before, and 8.5 to 9.2 kB after, in 6 payments each.
That is the TCP payload without TLS. At 64 shards the two statuses add about 2.5 kB, and the trees of a year at the peak with a
day-old cursor about 7 kB (derived). With TLS, that case is close to the budget of 25 kB, and has not been measured.

| Option | Verdict |
|---|---|
| Cache each checkpoint's edge and encoded statuses | Not built. Shorter paths remove the hashes instead, also in the wallet, and save bytes |
| Compress each stream with a shared dictionary | Not built. It costs CPU for each payer, and another decoder in the browser |
| Send only the frontier nodes that the wallet lacks | Not built. It would save about 2 kB (derived), but a verifier would need its old frontiers, which a restore does not have |
