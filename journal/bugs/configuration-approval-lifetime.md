# Approvals of a configuration could last for any time

- **Found by** a model that tested the privacy and guards of 0.4.0.
- **Symptom.** A proposer set the expiry to the year 2100, and the root recorded the configuration. The approvers' text had no expiry, and appeared after the signature.
- **Cause.** Only the option of `propose` had the limit of 90 days.
- **Fix.** Rule CONFIG-1 has the limit, and `approve` and the root's voters call the same check. `config approve` and `committee approve` print every signed field, and on a terminal they ask before they sign.
- **Tests.** `approvals_need_seven_current_keys_and_expire`, `check_approval_terms`.
- **Cost.** None in formats. It is a voting condition, so recorded configurations still pass the audit. An approval that 0.4.0 signed with a distant expiry counts in its last 90 days, unless another configuration takes its number first.
