# Leaderless zone signatures

No node implements this design. [zone-outputs.md](zone-outputs.md) compares it with zone blocks, and has the remaining steps.

## Design

A zone node signs a *statement* for every shard block that it has verified and synced: the shard's status, and a prefix hash of its batch
headers. It sends that to all root nodes. A seal includes each shard's highest statement with 7 signers, and certifies the shard's *cursor*,
which is that status and prefix. Zone blocks remain, once in each epoch, but no transfer waits for them.

## Model check

`crates/ledger/tests/rules/zone_signature_model.rs` explores every state of a zone with 4 seats, of which one is Byzantine, under Byzantine
root leaders and arbitrary delays. It checks that a decided batch is valid, decided once, not abandoned, and held by two correct seats less
the lost disks. From every state it also checks that the correct seats alone can get the newest block sealed.

The first design was written before recovery records existed, and **it is unsafe beside them**. The rules in bold were added for that.

| Rule | Without it |
|---|---|
| A seat verifies the certificate and the outputs | A forged batch is decided |
| It syncs before it signs, and holds every unsealed batch of the prefix | A decided batch lacks copies |
| The root needs a quorum, and recomputes the prefix from the headers in its block | The same |
| The root checks the batch order | A batch is decided twice |
| A seat that does not continue a sealed cursor restarts from it | A fork stalls the shard for ever |
| After the upgrade, a prefix starts at the root's cursor | Transfers in flight are never sealed |
| The root counts only its recorded keys | A leaked old key replaces a copy |
| **The root accepts a shard's record, and refuses one that omits a sealed batch** | The zone alone accepts it, and the root then seals an old quorum. The payee is paid and the burn is undone |
| **A statement names its block's last record** | The same: a status has no view, so the root cannot tell the branches apart |
| **A seat drops its unsealed batches when a block names a newer record** | Reports skip blocks, so a prefix joins an abandoned batch to a block of the new branch |
| **A statement names the root's last record** | Seats restart from the new branch's cursor and delete batches, for which an old quorum is still valid |
| **A record of the root repeats the acceptances and key changes in its abandoned blocks** | An abandoned batch is sealed, or a leaked key counts again |

| Faults in one run | States | Result |
|---|---|---|
| Fork, lost or rolled-back disk, key change | 129,086 | Safe and live |
| Shard record, lost or rolled-back disk, key change | 50,053 | The same |
| Fork, root record | 618,970 | The same |
| Shard record, root record | 4,261,351 | The same |
| Upgrade, lost or rolled-back disk, root record, key change | 556,055 | The same |

One wrong guess was in the model itself: it compared a seat's batches with a sealed cursor by inclusion, and reported a stall. A seat that
is wiped at the upgrade computes another prefix for the same batches, so a seat must compare the prefix at the cursor's height.

Not modelled: all faults in one run, quotas, time, blocks without a batch, and a second record of one chain. A captured shard may still
split the seats, which stalls only that shard.
