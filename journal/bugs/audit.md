# Bugs: audit

## One paused gateway failed the audit of a healthy network

Found by a model that tested the operator's tools. Half of the audits reported a stalled chain.

**Cause.** The healthy gateway was asked once, for half an epoch, and the paused one then used up the timeout.

**Fix.** A chain is stale only after a round of requests that began after the timeout. A failing audit takes one round longer.

**Test.** `a_chain_is_stale_only_if_no_source_extends_it_after_the_timeout`.

**Cost.** One more round of requests before a chain is reported as stale.

## The audit passed on a prefix after a small clock correction

Found by a model that tested the operator's tools. After clocks that were 9 minutes ahead had been corrected, the audit verified no
later transaction and passed, even with every node stopped.

**Cause.** It ended at the first block dated from its start time to 10 minutes later, which an old block can be.

**Fix.** Without `--until-ms` it also reads up to the greatest height that any gateway names and proves. With `--until-ms` it still
ends at the first block dated from that time.

A second model found that a gateway which failed that one request still shortened the audit. The request is now repeated, and a
chain without a proven tip is stale.

**Test.** `a_block_before_a_small_correction_does_not_end_the_audit`.

**Cost.** One more request to each gateway, and the blocks up to its tip. Not measured.

## The audit passed without reading a block

- Found by: a model that reviewed the code.
- Symptom: `audit --until-ms` with Unix seconds printed "The audit passed" for a stopped network.
- Cause: the genesis block counted as having reached any earlier time.
- Fix: a time that is not after the genesis is an error, so a passing audit has verified a block of every chain.
- Test: `refuses_a_period_that_ends_before_the_first_block_can_exist`.
- Cost: none.

## The audit and blocks with wrong dates

- **Found by** models that tested the operator's tools and the earlier fix of the audit.
- **Symptom.** After a correction of under 10 minutes, `audit --until-ms` passed without the payments after the correction. While a
  committee was over 10 minutes ahead, `audit` never ended. By reading, a halted chain whose tip was dated ahead passed.
- **Cause.** One range of timestamps decided both where a chain's audit ends and whether the chain is current.
- **Fix.** The end is a height: the tip, or with `--until-ms` the first block from that time that no later block corrects. A tip that is
  dated ahead needs a successor, and an end over 10 minutes ahead makes the chain stale.
- **Tests.** `a_block_before_a_small_correction_does_not_end_an_audit_of_a_past_time`, `fails_on_an_advancing_chain_that_is_dated_far_ahead`,
  `a_halted_chain_whose_tip_is_dated_ahead_is_stale`.
- **Cost.** `--until-ms` downloads the blocks up to each tip and verifies their certificates.

## An audit of more than an hour failed on a correct ledger

- Found by: a model that reviewed the code.
- Symptom: `stale_chains` with PRUNE-2 for blocks that gateways had pruned on time.
- Cause: the audit read its clock once, at the start.
- Fix: `AuditOptions::get_time_ms` is read for each segment.
- Test: `accepts_blocks_that_become_old_enough_during_the_audit`.
- Cost: none.
