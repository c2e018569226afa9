# The root accepts every record, and resumes first

## The problem

Two losses were known by reading. Both needed signers who accept a `silent` shard.

1. A shard resumed once its zone had accepted its record. If the root had not cited that block, the zone's own record could undo it, and
   the zone then cited the shard's abandoned blocks.
2. A zone resumed on the *signature* of a stopped root's record. A shard could still refuse that record, and the next one then cited
   the zone's abandoned blocks.

Both have one cause: a chain resumed on an acceptance that was not final yet.

## Options

| Option | Result |
|---|---|
| Refuse a zone's record while a shard is silent | A dead shard keeps 7 others stopped, and only `sign` would enforce it |
| The root verifies the approval of a shard's record itself | The root records no keys of shards, so 7 replaced keys could stop a shard |
| Let the zone resume once every shard has accepted the root's signed record | Operators can still replace that record by one with a later base |
| **The root takes a shard's record from its zone's header, and only a final root block lets a chain resume** | **Chosen** |

A stopped root and a stopped shard now wait for each other. [recovery-records.md](recovery-records.md) rejected a cut at the shard, because
a later record of that shard could go back to an abandoned seal. That no longer holds: the root refuses every record that does not inherit its
own. So a stopped shard's signed record counts as its acceptance, and the special case of a zone inside the root's record is deleted.

A stopped zone signs a record that names the root's too. That dates the evidence from which the root's signers learn the zone's earlier records.

## Cost and evidence

A shard's recovery needs a running root, and takes about one epoch longer. The order of several recoveries is reversed.

`a_zone_cites_no_abandoned_block_of_a_shard_that_was_silent_during_its_recovery` runs the first loss on production nodes. The zone
does cite the old branch, so the shard must not have resumed. The model in [zone-signatures.md](zone-signatures.md) finds an abandoned batch if the zone's
acceptance suffices, or if the root or the zone does not inherit the record. The second loss is tested, not modelled.
