# A light wallet's payroll needed 4 operators

Found by a model that tested the clients. With 3 of 5 gateways, `send` worked, and `payroll` and `--dry-run` failed.

**Cause.** They start with a complete sync.

**Fix.** If its queries fail, the wallet scans the epochs since its last sync through one gateway, which is as exact.

A first version also limited the scan to one hour, which refused a quiet ledger for no gain.

**Open.** That scan is limited to 128 MiB, because a day at the expected volume has 1.8 GB. Planning without a sync was rejected: the head
would prevent a double payment, but the plan would call wages due that another device has paid.

**Tests.** `payroll_through_one_gateway_knows_new_income_and_other_devices`, `payroll_needs_one_gateway_a_day_after_the_last_sync`.
`payroll_needs_one_gateway_after_much_traffic` requires the remaining failure.

**Cost.** That download, only while operators are missing.
