# Only a signed record gives up votes

## The problem

After 4 lost logs, the nodes of release 0.3.0 resumed on their own evidence (rule RESUME-1). About 15 fixes each left another case.
The last one was measured: a shard lost all logs, the only copy of a settled 25.00 was unreadable, the shard resumed, the payee had
0.00, and the audit passed. `History::open` reported an unreadable history as height 0. No rule can prove that no later block
existed, so the resume could only guess.

## Options

| Option | Result |
|---|---|
| The record is a key change that replaces no key, and new vote namespaces void the old votes | Not built. Views would repeat, so the log's floor, the start bound, the read fences and every comparison of views would need the namespace too. The parent needs a new entry in either design |
| Restart simplex from `Floor::Genesis` at the base | Not built. Views would start at 0 again, with the same effect |
| The 7 signatures are directly the certificate of an empty block in a far view | One step, and no new entry. But that block is a valid seal before any shard has accepted it. One shard can mint it while another cites a conflicting seal. The model finds this fork in 19,536 states (`WaitForAcceptance`) |
| Two steps: the citing chains finalize the record, and then its signers certify an empty block in a far view | Chosen |

The view jumps to a multiple of 2^40. Consensus is unchanged: the block is imported like any certified one, and is simplex's floor.
All old votes are below it. A base that was only notarized becomes final as its ancestor.

A command drives the steps through the nodes' API, so nodes have no new peer message and no timer. Every request carries its own proof.
The state is in the header: each chain's last record, and the highest cited view of each chain that it cites. So it survives pruning
and snapshots, and any certified header tells a gateway whether its own blocks are abandoned.

## What the model found

`crates/ledger/tests/rules/restart_model.rs` has 4 seats, 2 records and up to 2 citing chains. A first version in Python had not
finished one scenario after 34 CPU-seconds; with bit sets in Rust that scenario has 294,526 states. The model refuted two designs:

1. **Comparing the views of cited blocks.** The parent cites a base under the certificate of its record. A second record names a
   conflicting notarized block of a higher view, passes the comparison, and the parent cites both. Ledgers now compare the view of the
   *certificate* (`CompareCertificateViews`).
2. **Checking a record's freshness only while the log is lost.** A seat loses its log, signs a fresh record, and then signs an applied
   one again. It votes twice after that record, and two shards mint different seals. The flag now lasts until the seat resumes.

Three rules came from reasoning while writing the model, and its removals confirm them: `KeepCertifiedBase`, `MintOnlyNewViews` and
`ResumeOnlySigners`. A wrong guess: the signer's rule of increasing first views is not needed for safety (392,502 states, no
violation). It stays, because without it an old record could halt a chain that has resumed.

With 1 Byzantine seat and 1 lost log, a block can be lost, but no two citing chains disagree (8,710,339 states).

## Stopped chains that wait for each other

The root waits for its shards, a shard for its zone, and a zone for the root. Letting a stopped *shard* accept the root's record
within its own would be unsafe: a later record of that shard could go back to a block that had minted an abandoned seal. So the cycle is
cut at the zone. If the root's record is then replaced, the zone's new blocks may be refused, but the root still cites only one branch.
This part is reasoned and tested, not modelled. [root-resumes-first.md](root-resumes-first.md) has replaced it.

## Unknown sources

Every recovery has lost logs, so one flag for all unknown sources would become a habit. A signer names each cause that it accepts, and
a damaged history is not covered by accepting lost logs.
