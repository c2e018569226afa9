# Wages and sales reached a service's log

Found by a model that searched for private values. Every command that syncs printed the amount, address and id of refunded wages on
stderr, and `--json watch` printed each sale there.

**Cause.** Both were written as progress.

**Fix.** The warning has only a count, and `sync` and `balance` list the wages in their results. `--json watch` shows payments only on
a terminal.

**Test.** `watch_keeps_payments_out_of_a_log` and `each_wage_is_paid_once_and_interrupted_payments_are_named`.

**Cost.** A script that read the stderr of `--json watch` must drop `--json` and read stdout.
