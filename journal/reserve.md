# The reserve

**Problem.** One mnemonic moved the whole supply, nobody could state the money in circulation, and collecting fees took a wallet, a
`shield` and a `send` for each shard.

The reserve is a clear account with a FROST key (`frost-ed25519`). The ledger did not change: FROST signs the same namespaced transaction
id, and the nodes' verifier accepts it.

## Signing within the anchor window

The id covers the anchor, which expires after 120 s, and FROST has two rounds.

| Option | Verdict |
|---|---|
| Review and both rounds within 120 s | Two trips to offline machines, and no time to read |
| Store nonces in advance | One trip, but a restored directory signs with a nonce twice, which reveals the share |
| A longer window for clear transfers | It changes the ledger, and delays every final `failed` |
| Approve the order without an anchor, and keep the nonces in the running process | Chosen |

The first round does not depend on the message, so it travels with the review and has no deadline. The process then signs the approved
order under any anchor, and sends a new commitment with each share. A late trip therefore costs one more trip, and no second review.
Several signed attempts are harmless, because they have one account nonce. That nonce is the order's number, so exactly-once needs no stored state.

**What failed.** The treasurer first kept the last reply that it read from any drive. In the devnet test, an old reply of a restarted officer on a second
drive hid the live one until the timeout. A reply now names the last attempt that its officer saw, so the live one is always newer.

## Other choices

- **Redemption** as an unshield and a clear transfer could pay twice from two copies, because a clear transfer has no id on the ledger.
  It is one unshield that credits the reserve, and spends the lock of its id.
- **Issue** could shield directly from the reserve, but the officers could not see the payee. It pays the float's clear account, which then shields.
- **The books** are a view-only wallet with a random viewing key. A key derived from the account would let anyone write into its history.
  No API returns a certified balance, so the first sync scans the shard from genesis.
- **The fingerprint** covers the announcements. With the account alone, a courier could replace the encryption keys, read all shares and go unnoticed.
- **Fees** are the treasury's fee income less earlier collections, and not its balance: a treasury can also hold an opening balance.

**Cost.** `frost-ed25519` brings second versions of `curve25519-dalek`, `sha2` and `rand_core`.
