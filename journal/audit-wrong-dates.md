# The audit and blocks with wrong dates

- **Found by** models that tested the operator's tools and the earlier fix of the audit.
- **Symptom.** After a correction of under 10 minutes, `audit --until-ms` passed without the payments after the correction. While a
  committee was over 10 minutes ahead, `audit` never ended. By reading, a halted chain whose tip was dated ahead passed.
- **Cause.** One range of timestamps decided both where a chain's audit ends and whether the chain is current.
- **Fix.** The end is a height: the tip, or with `--until-ms` the first block from that time that no later block corrects. A tip that is
  dated ahead needs a successor, and an end over 10 minutes ahead makes the chain stale.
- **Tests.** `a_block_before_a_small_correction_does_not_end_an_audit_of_a_past_time`, `fails_on_an_advancing_chain_that_is_dated_far_ahead`,
  `a_halted_chain_whose_tip_is_dated_ahead_is_stale`.
- **Cost.** `--until-ms` downloads the blocks up to each tip and verifies their certificates.
