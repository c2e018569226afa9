# Safety review

A language model that wrote none of the code read it for ways to create money, spend twice, both mint and refund, strand
money, lose a saved transfer, make an honest node equivocate or halt, or make a wallet show a wrong balance or pay twice.
**This is not an outside audit.** Every finding comes from reading; none was observed on a running network.

## What was read

| Part | Read | Not read |
|---|---|---|
| `proof`, `pairing` | Circuit, gadgets, setup, prover, batch verifier, ceremony; the IFMA kernel's decoding, subgroup checks and Miller loop | FFT and multi-scalar multiplication; the kernel's field towers and final exponentiation, which tests compare with blst |
| `protocol`, `ledger`, `store` | Every rule of `docs/protocol.md`, encryption, trees, the IFMA Poseidon's bounds, the archive | Generation of the Poseidon constants, payment requests |
| `node` | Consensus adapter, vote log, vote mark, rejoin, snapshots, mempool, delivery, transport | Committee changes, which did not exist yet |
| `gateway`, `wallet` | Follower, archive, verdicts; sync, reservations, submission, balance | Rate limits, light wallets, payroll, disclosure |

No way was found to create money, spend twice, both mint and refund, or make a wallet pay twice or show a wrong balance.

## Fixed

| Problem | Fix | Test |
|---|---|---|
| A repeated `Corrupt` error deleted the history. The second quarantine replaced `store.corrupt` with the almost empty new store. A cause that all nodes share, such as a panic while opening or a bug in execution, would have removed every copy | The larger store stays. Nodes and gateways share `quarantine_store` | `a_repeated_quarantine_keeps_the_larger_store` |
| A node without its vote mark took its bound from 6 peers. They may share only 3 members with a certificate's other signers, so 3 Byzantine and 3 partitioned peers could make it vote twice in a view. This needs a fourth fault, the node itself | 7 peers. A rejoin needs 7 other voters anyway | `three_byzantine_and_three_stale_peers_do_not_lower_the_bound` |
| A committee that notarizes without finalizing (7 nodes left, one too slow) added a block in every view. After 4,096 of them, about half an hour, no archive could prove the first ones, so their batches and all later ones would never settle | Beyond 32 unfinalized blocks, each delays the next by 1/16 epoch more. A day adds fewer than 2,000; recovery takes 6 s longer after 5 minutes and 100 s longer after a day | `a_day_without_finalization_adds_fewer_than_2000_blocks` (the delays only) |
| A Byzantine node could give a gateway or a backfilling peer valid blocks whose nearest certificate is more than 4,096 headers away. The archive stored them and could never serve them, which stops restores and audits there | CERT-4 limits a segment to 4,096 headers | `rejects_a_segment_whose_certificate_is_too_far_for_an_archive_to_serve` |
| A gateway exited on a full disk, and on damage that makes fjall panic | It starts again every 2 s; the store turns the panic into `Corrupt` | `resumes_after_a_full_disk`, with a file size limit of 0 |

The path of a proving key was defined twice and is now only `proof::get_key_path`.

`shardnote-bench` enables `test-support` in a workspace build of `shardnote` too. That feature only adds four `testing`
modules: no other code is conditional on it, and `nm` finds no symbol of them or of the simulator in that binary.

## Assumptions about libraries

| Library | Assumption | Result |
|---|---|---|
| Commonware 2026.10 | A block is verified only on a certified parent. Otherwise an invalid parent would be reported as a corrupt store | Holds with rotating leaders while `TimestampCheck` does not forward `prepare`. **Stable leaders or handoffs would break it** |
| | A vote is synced before it is sent, the floor is journaled, and pruning follows a journaled finalization | Holds |
| | Marshal prunes its block cache only behind acknowledged heights, so its archives may be in memory | Holds |
| | Notarizations may be volatile | Holds: the voter reports them again on replay |
| | A block's embedded view, leader and parent are checked before the notarize vote | Holds |
| fjall 3.1.14 | A failed journal write is returned and poisons the store; replay does not overwrite ingested entries | Holds |
| | A snapshot never sees part of a batch | **False** if a compaction ends during the commit, because it raises the visible sequence number. Harmless here: a head's snapshot is created by the only writer, and the archive writes a certificate after its block and header |
| blst | It starts no threads and selects instructions at run time; no identity reaches a Miller loop | Holds (`no-threads`, `portable`) |
| groth16 | | Only tests use it, as an independent verifier |
| tonic 0.14 | The default limit of 4 MiB on a received message | Clients raise it to 64 MiB, above the largest epoch (18 MB); requests stay near 2 MiB. Timeouts are the caller's own |

## blst, tonic, hyper and h2

A second reading, against the sources of blst 0.3.17, tonic 0.14.11, hyper 1.13.1 and h2 0.4.21.

| blst | Our use |
|---|---|
| Decompression accepts the identity; blstrs adds the subgroup check | Proofs and verifying keys reject the identity. Ceremony lists allow it on purpose. Proving keys are read unchecked, after their digest |
| `miller_loop_n` panics on no pairs, and unlike the single loop has no case for the identity | Empty input returns 1. A weighted point is never the identity, and key terms that are get filtered |
| `mult` and `p1_affines::from` index element 0 | Every call checks for an empty input |
| Below 32 points, `mult` inverts a table in one batch, which one identity would spoil | Terms are filtered, or are decoded points that exclude it |
| `p1_affines::from` maps the identity to zeros | That is blstrs's identity too |
| `mult` reads `ceil(bits / 8)` bytes for each scalar and sizes its own scratch | 24 bytes for weights below 2^192, 32 for 255 bits |
| `no-threads` gives a pool of one; `portable` defines `__BLST_PORTABLE__` | Both crates that name blst set both, and features are additive |

No mismatch was found in blst.

| tonic, hyper, h2 | Result |
|---|---|
| A reset stream drops its handler, but not a blocking task | **Mismatch.** The client's read permit was released and the server's was not, so one client that cancelled requests could occupy all 16 readers, in place of 4. Fixed; `cancelled_reads_count_against_their_client_until_they_end` |
| A message above the decoding limit is `OUT_OF_RANGE`, made by the receiver | **Mismatch.** An oversized response was reported as a rejected request. It is now `InvalidResponse` |
| Cancellation during a write | No handler writes. A submission runs on its own task |
| Sending has no size limit, and a server decodes 4 MiB | Request bodies are cut off at 2 MiB before tonic sees them |
| The connect timeout covers neither DNS nor, without a proxy, TLS | TLS has its own timeout, and every call is inside one |
| A client pings only while a stream is open; a server always | A dead idle connection costs one request and is closed within 25 s |
| A server has no timeout for TLS or the HTTP/2 preface | Ours: 10 s each, off the accept loop. HTTP/1 headers get hyper's 30 s, because a timer is set |
| 1,024 streams for each connection | A client queues the rest, inside their timeouts |
| h2 closes a connection after 20 resets of unaccepted streams, or after too many small unread frames | The first can hit a gateway after a node's pause; the error is retryable. The second allows half the connection window, and exempts final frames |

Not fixed: only response frames of 16 KiB or more have a send timeout, and an idle connection that answers pings stays open. Both are
within each client's limits, but about 64 addresses can hold the server's unsent bytes, and 128 its connections.

## Open

- fjall reports a torn last batch as corrupt if its end marker reached the disk before its middle. Such a power loss costs the
  node a download of the state. If it hit all 10 nodes, an operator would have to truncate one journal in `store.corrupt`.
- A node votes while the scan for lost nullifiers is still running, so until it ends such a node counts as Byzantine.
- The fallback after 60 epochs, for a node without a vote mark, trusts the node's clock to be less than 60 epochs behind.
- Voters do not enforce the delay after 32 unfinalized blocks, so Byzantine leaders can ignore it.
- If the clocks of 7 nodes jump forward together and are then corrected, their chain waits until the time of its last block.
