# The scan wallet

## Problem

A wallet reads only from untrusted gateways, must keep two trees equal to the newest anchor, may be killed at any point, shares
its directory with other processes, and must not let its requests show what it owns or whom it pays. Unless a number is given,
the options below were compared by reasoning, not built.

## Keeping both trees at one anchor

| Option | Outcome |
|---|---|
| Scan the shard and the root with separate cursors | The trees match an anchor only by chance, so a sender would have to stop every other syncing process. A receipt could also be scanned after the block that spends it. |
| Commit a shard block together with the epochs that it mints (chosen) | Every commit is an anchor, and is checked against the certified roots. Trial decryption reads no wallet state, so a process that loses a race only skips the blocks that are already applied. |

Outputs are dropped after trial decryption, so memory holds two segments of each chain. Between two commits the decisions of the
unminted epochs remain, about 200 bytes for each batch, which grows only during a long partition of the home shard. Only tree
groups above an unspent note are stored. The next segment is downloaded while the last is decrypted; that gain was not measured
alone. A gateway that hung in a download used to cost the client's 30 s timeout. A short timeout for everyone would stop a slow
link for good, so a segment gets 3 epochs while another gateway remains to be tried, and the last one gets the 30 s.

## Locks of a process that is killed while proving

A lease must outlast the slowest prover, so a killed process would lock its notes for at least that long. An operating system lock
on one file for each reservation is released by the kill itself and needs no timeout. Once the transaction is stored, only the
chain ends the reservation: a block that saves it, spends one of its inputs, or is past its anchor window.

## Finding the newest state

Certificates show that data is true, not that it is new. Asking one gateway and checking the block's age would hide up to the
tolerated age of payments, and would depend on the local clock. So each sync asks up to 4 gateways for their tips and follows the
highest claim; the clock only triggers a second round and the `stale` warning. A false claim could hold the wallet in a download
for as long as the chain grows, so a download of more than one segment first fetches the certified block at the claimed height.

## Waiting without revealing the destination

| Option | Outcome |
|---|---|
| Return when the payment is settled | Built as a control. In `same_shard_and_cross_shard_payments_send_equal_requests` the gateway saw 6 requests for a same-shard payment and 14 for a cross-shard one. |
| Wait until every accepted shard has minted | Reveals nothing, but one failed shard holds all payers of the network until their timeouts, and a shard that is cut off never returns from a same-shard payment. |
| Wait until every healthy shard has minted, at most 5 epochs (chosen) | The request logs are equal, also while a third shard stops. A payment that is still undecided after that keeps waiting, which tells the gateway that it is cross-shard; `--wait saved` avoids it. |

The price falls on same-shard payments. Whole CLI process, real proofs, 2-shard devnet, 5 alternating runs on a 32-core machine
with a load average of 160 to 190 from other work, so the figures are upper bounds:

| `send` | `--wait saved` | `--wait settled` |
|---|---|---|
| Same shard | 1.4 to 2.7 s | 2.8 to 7.0 s |
| Cross-shard | 1.2 to 3.0 s | 2.9 to 5.9 s |

## Idempotency after a refund or a failure

An id could be used up by its first attempt, or by the attempt that succeeds. A failed attempt leaves nothing on the ledger, so
a restored wallet could not refuse it, and a payroll must pay refunded rows again. Hence an id means "this reaches the payee at
most once", and repeating it after `refunded` or `failed` pays. The history keeps a refunded attempt, which cost a fee, and drops
a failed one when it is repeated, so that it equals a restored history.

One function derives history entries from a transaction's public effects and payer ciphertexts, both when the transaction is
stored and when it is scanned. A transaction counts as the wallet's own only if it spends a wallet note or debits its account. A
readable payer ciphertext is not enough: a holder of the viewing key could write one and mark an id as paid.

## Payments that need 3 to 8 notes

Sweeping first and then paying with the 2x2 shape costs two fees, two proofs and two blocks, and shows a sweep just before the
payment. Paying directly with the 8x2 shape costs one of each and shows the same shape, so the wallet does that, and sweeps only
beyond 8 notes, or beyond 2 for several payees.

## Details as of release 0.4.0

Each sync asks up to 4 gateways how far they are and downloads from the most advanced one. If the result is more than 3 epochs
old, or they all fail, it asks every gateway.

| A gateway that | Has this effect |
|---|---|
| omits, alters or reorders data, or forges a certificate | The check fails, and the wallet continues on another gateway. |
| serves old state | A newer gateway wins. The wallet never moves backwards. After 5 epochs without a new block it reconnects, so that a load balancer can choose another machine. |
| serves a certified history that differs from the stored one | The wallet continues on another gateway. If a recovery record or a fence shows that the stored history is the abandoned one, the directory answers only `history_conflict` from then on. `backup` and `viewing-key` still work. |
| drops or rejects a transaction | The payment stays pending and is resubmitted each epoch, through the gateways in turn. |
| does not answer | It costs a quarter of an epoch, then is skipped for 10 epochs. In the middle of a download it costs 3 to 5 epochs. |
| is slow | The wallet completes the segment if at least 4 kB/s arrive, and then tries the next gateway. It stays with the last one, so a slow link makes progress. |

If the sync of `balance`, `history` or `requests` fails because of the gateways, it still prints what the wallet has stored, with `stale` and
`error`, and exits with 1. `send` says whether the payment is stored, with its `id` and `status`, or was not submitted.

A sync that gets no fence within about 8 epochs warns that the wallet is `stale`, and the balance is that of the reported `height`.
The gateway list is reread from the network file given to `create`, as
long as that has the same genesis. Proving keys come from `parameters/` beside that file, or are downloaded once; either way they
must match the genesis. A download continues after a lost connection, from another gateway and in the next command. While it advances,
only an explicit `--timeout` ends it, with `key_download_timeout`. At 4 kB/s the key of a payment takes 47 minutes. A payment that
waits for a key releases its notes after 5 epochs, so other payments proceed. The download has its own connection, and uses short
chunks while the wallet makes other calls.

For its first 5 epochs the wait for settlement is the same for every destination: it lasts until all healthy shards have minted the payment's epoch, or
5 epochs (10 for a light wallet). A same-shard `send` therefore returns about 2 epochs after the payee can spend; use `--wait saved` where that matters.
privacy.md lists what gateways can still infer.
