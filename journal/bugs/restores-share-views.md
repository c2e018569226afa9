# After a second restore, a shard minted a seal of the undone branch

- **Found by** a model that tested the fixes of restores, with a mock gateway that replayed two public answers. The audit then failed. With a surviving
  gateway, 3 of 4 restored wallets also ended in `history_conflict`.
- **Cause.** Both restores chose the first view 2^40, so the second record did not abandon the views of the first one's branch. Ledgers, nodes, gateways and
  wallets recognize an abandoned certificate by its view.
- **Fix.** A first view follows the clock (RESTART-4), which signers check, and voters refuse a leader's block with a record. A citing chain also refuses a block
  with a rival of the accepted record, for restores by 0.4.0. [../restored-branches.md](../restored-branches.md) has the options.
- **A regression,** which a model found on real processes: a node that had signed with a fast clock refused every later proposal. Such a signature no longer binds
  it. The model of records shows that safety needs no increasing first views (`a_signature_from_a_fast_clock_blocks_no_later_proposal`).
- **Tests.** `a_restore_abandons_every_view_of_the_branches_that_it_undoes`, `a_node_signs_no_first_view_that_is_far_from_its_clock`,
  `notarizes_no_block_that_applies_a_record`, and `a_mint_of_a_branch_that_a_second_restore_has_undone_is_invalid` with its twin for reports.
- **Cost.** Programs of 0.4.0 that execute blocks refuse a record of this release, and a node that has lost its log refuses a proposal of 0.4.0. A recovery needs
  clocks that agree within 60 s.
- **What remains.** On a network that 0.4.0 has restored twice, the old views are abandoned only by the next record.
