# Only an id identifies a payment, and a cancellation makes `unpaid` final

It supersedes [id-of-failed-payment](bugs/payments.md#a-later-payment-took-the-id-of-a-failed-one), [pending-payment-other-copy](bugs/payments.md#another-copy-repeated-a-pending-payment-without-an-id),
[pending-payment-after-a-failure](bugs/payments.md#after-an-equal-failure-two-copies-both-paid-a-payment-without-an-id) and the retry in [equal-clear-transfers](bugs/payments.md#two-confirmed-clear-transfers-made-one).

## Problem

Release 0.3.0 gave equal payments without an id the next id of a series that every copy derived. That guessed which payment a command
repeats. Three fixes each added a table or a lock, and two purchases could still be paid once: the test
`equal_payment_of_another_copy_does_not_take_the_id_of_a_failed_one` had to fail. The ledger looks the same whether another copy's payment
is pending, has failed or never existed, so no rule can guess right.

`unpaid` was also never final. Any copy could pay a failed id again after its user had paid in cash.

## Decision

- A front end draws a random id. The series, the locks of skipped ids and `assigned_ids` are deleted.
- A resemblance can only refuse (GUARD-1). The guard reads the history, so it needs no stored terms, and it checks every equal payment. The
  old one checked only the newest.
- A cancellation spends the id's next lock or the head (CANCEL-1). It is an entry of the history under a derived id, so a restore, a rescan
  and a light wallet read it through the code that reads every own transaction, and it has no table.
- `advance_intent` folds a part's attempts, marks and cancellation into one state. The planner asks it whether a payment, an invoice or a wage
  is due. What only one directory knows of an id is one row of `intents`, in place of four tables.

## What the model lacked

The exhaustive model had one kind of payment, and each spent a lock. Reading the code showed four more cases.

| Case | Why a cancellation was not final | Fix |
|---|---|---|
| A shield | It spent only the clear nonce | It also spends its id's lock, in an input that was a dummy |
| The cancelling directory holds the pending payment | The command's first sync submitted that payment again, so `cancel` made it | The id is withdrawn before the sync, and the command waits for the expiry |
| A clear transfer that is pending on another copy | It has no input for a lock | A copy with a clear balance waits one anchor window before it cancels an unknown id of that form. The first version started that wait at a block of any age; it now needs a read fence |
| A clear transfer that lost its nonce | The call made a second transfer under another id | A call makes one transfer, and reports `failed` |

## Options that were rejected

None was built.

| Option | Why not |
|---|---|
| Race the own pending payment instead of waiting up to 120 epochs | Two reservations would hold one lock, which every planner assumes impossible. A payment that stays pending is rare |
| Cancel a clear transfer by spending the clear nonce | The cancellation would publicly name the clear account |
| A random id for an HTTP payment without `Idempotency-Key` | A client that loses the response never sees the id, and its retry would pay twice. The server cannot tell whether a response arrived, so the guard cannot help. Only an invoice needs no key |
| Store the terms of an intent before its proof | Nothing would read them. A killed command has paid nothing until its transaction is stored, and from then on the history has the terms |

## Cost

An equal command on a second copy, while the first is pending, is a second payment. Of two clear transfers that two copies make at once, one
fails and must be repeated.
