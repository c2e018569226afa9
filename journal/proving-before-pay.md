# Proving while the confirmation is shown

## Problem

A proof takes 0.35 s natively and 0.83 s in a browser, of a budget of 1.2 s from Pay to `paid`. Only the web wallet proved early, and its
confirmation first ran a complete sync to price the payment.

## Decision

The core has three calls, which all front ends share. The review fetches one spend context and prices the stored notes. It syncs only if
those do not pay in one transaction, or a transaction is pending. The first request after Pay is the submission.

| Question | Options | Chosen |
|---|---|---|
| The user hesitates | Keep one proof for the anchor's 120 epochs; discard it after 10; prove again | Prove again after 10 and 20 epochs, then release the notes. An old proof has not seen an outage that began meanwhile, and would be refunded |
| The payment needs a sweep | Start it and abort at its first event, as the web wallet did; plan once | Plan once, and prove only a single transaction. A sweep costs a fee |
| When the call is registered | At the review; at Pay | At Pay. Registering resumes a payment that `cancel` has withdrawn |
| The command line | Ask on every terminal; `--confirm` | `--confirm`. A script that is started from a terminal would hang |

Another device can pay or spend during the confirmation. The early transaction then conflicts, and the wallet syncs and plans again, as for
any payment. The quote can then lack the fee of a sweep.

On a devnet with real proofs and a busy machine, `send --confirm` submitted 2 to 21 ms after the answer, in 6 runs. Alternating with those,
`send` submitted 0.9 to 2.0 s after its start, which also includes unlocking the wallet and loading the key.
