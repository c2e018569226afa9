# A proof of income that a payment to oneself cannot imitate

**Problem.** A disclosure shows that an address was paid, and not by whom. Verifying one downloads 64 epochs of all outputs, which is
hundreds of megabytes at the peak.

| Option | Verdict |
|---|---|
| Prove that the note's refund owner is not one's own key | A second wallet passes, and costs nothing |
| Prove that the payment came from a payout | Anyone can run a payroll of one row, and send the same money round each month |
| The payer signs inside each wage | A signature fills the whole memo, and would cover no earlier wage |
| The payer signs on request, under a published identity | Chosen. Wallets are free, so only a fact from outside the ledger tells an employer from a second wallet |

There is no mode without a payer. It would look like a proof of income to a landlord, and be none.

| Ledger check | Cost for the verifier |
|---|---|
| The disclosure's window | 64 epochs for each payment |
| A private lookup of the output's tag | A manifest and queries for each day, from 4 operators. The proof would also have to show the tag |
| The payer adds the batch path, and the verifier fetches the leaf | One `GetSpendContext` for each payment. Chosen. It shows the gateway the batch |

The payer builds the statement, because a payee deletes a note's opening once it is spent. A leaf has no time, so the date rests on the
payer's signature.

A confirmation alone could be shown by anyone who has seen it. So the payee signs the selection and the verifier's challenge with the
address's X25519 key, as a Schnorr signature over the diversified base point. A proof of the spending key would need a new circuit, and
would show no more: either key can sign for a friend.
