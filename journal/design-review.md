# Design review

A language model that wrote none of the code reviewed the workspace. It ran searches over every crate (unused dependencies and
public items, repeated blocks and function names, file sizes, links and identifiers in the docs), read the matches and read the
docs. It did not read every source file. The search for unused items goes by name, so it misses a dead method that shares its
name with a live one.

## Changed

| Finding | Change |
|---|---|
| KEY-1 and KEY-2 each named two rules: one on a member's keys, one on replacing a node's key | The node rules are SEAT-1 to SEAT-3, in errors too |
| Only its own test used `WitnessTree`. The wallet keeps tree groups in SQLite | Removed. The test now checks `Frontier`, at every position |
| `Genesis::find_member` and `ProvenTransaction::get_transaction` had no caller | Removed |
| The node and the gateway each had a `read_metadata` | One, in `store::archive` |
| `bench` names `borsh`, and `payroll-file` `encoding_rs`, only in tests | Moved to the dev-dependencies |
| Two test commands selected a package, which recompiles the dependencies | They select test targets of the workspace |

## Kept

- The crate graph points one way ([architecture.md](../docs/architecture.md)). No Rust file has 600 lines.
- `node` lists Commonware crates that it does not import, to pin their versions. `api` uses `prost` and `tonic-prost` in generated code.
- The 40 longest repeated blocks are derive lists, imports, trait signatures and call sites. The node's and the wallet's
  `run_blocking` target different runtimes.
- Only tests call `Leaf::get_spender`, which is the reference for the circuit's spend rule, and `stream_compact_epochs`, which
  completes the documented client.
- The history checker repeats ledger logic on purpose, as an independent model.

## Format fixtures

Opening each file through its own reader would not show that a node can still vote from its journal, because a node treats an
unreadable journal or mark as a lost disk and a corrupt store as one to download again. The fixture is therefore a whole stopped
devnet, which must resume with no peer to copy from. Its 41 processes hold nearly the same blocks, so `xz` brings it to 0.5 MB.
The test takes 13 s. With every vote journal deleted, or every vote mark, the same devnet was not ready after 40 s.
