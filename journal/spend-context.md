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
