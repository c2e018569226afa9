# A light wallet's waits overran while all gateways were silent

Found by a model that tested the clients. With all gateways paused, `--timeout 20` and `--wait 10` had no effect.

**Cause.** The waits checked their time only between calls. One call tries 5 gateways for 3 epochs each, and then for 30 each in case
the link is slow.

**Fix.** `Context::await_with_deadline` ends a call after its deadline once no gateway has sent a byte for 30 s. A fixed limit would
have ended the syncs of a slow link too.

**Tests.** `waits_end_while_all_gateways_are_silent`, `wait_on_a_slow_link_outlasts_its_duration`.

**Cost.** Past its deadline, a wallet on a slow link whose first gateway is silent no longer tries the next one.

Another model then saw `send --timeout 10` take 61 s: the submission and the wait each allowed 30 s of silence. The timeout of a single
payment now counts from its submission (`steps_of_a_payment_share_one_period_of_silence`), so a slow submission shortens the wait.
A payroll took 62 s likewise, or 165 s if the gateways fell silent before its first request, which had no deadline. That request has one
now, and the wait for payouts counts from the round's last submission (`steps_of_a_payroll_share_one_period_of_silence`). The wait for a
sweep still has its own timeout.

Each step still had its own timeout, so a payroll of many rounds could take many times `--timeout`. One deadline now surrounds the plan
and the run, without the prompt between them (`timeout_limits_the_plan_and_all_rounds_together`). It ends a slow link too, because the
user asked for it. Without the option there is no such deadline, since the duration grows with the file.
