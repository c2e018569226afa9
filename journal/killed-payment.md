# A killed payment without an id was paid again

- Found by: a model that reviewed the wallet; another reproduced it.
- Symptom: `send` and `send-clear` printed no id before SIGKILL, and the repeated command paid 25.00 for 12.50. After a timeout,
  `send-clear` advised an `--id` that it did not accept.
- Cause: the random id appeared only in the result, and nothing recorded that the result had not been shown.
- Fix: the id is printed before the payment is stored. `payment_calls` keeps the terms until the result is on stdout, and an equal command
  without `--id` is refused meanwhile. Continuing it silently would swallow a deliberate second payment. `send-clear --id` continues a
  transfer. It takes no chosen id, because the ledger could not show that to another copy.
- Test: `killed_payment_without_id_is_not_paid_again`, `id_of_clear_transfer_continues_it_on_any_copy`.
- Cost: two more database commits for each payment. The record is local, so a repetition without `--id` on another copy pays again.
