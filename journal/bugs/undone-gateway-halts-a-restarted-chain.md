# A gateway with an undone branch made restarted nodes lose their logs

- **Found by** a model that tested the fix of [read fences](fence-passes-on-an-undone-branch.md). After a second restore, a surviving gateway ran while a
  chain restarted. Seven nodes marked their logs as lost, and the chain needed a third record.
- **Cause.** START-1 took the gateway's tip by its view. Both restores had the same first view, so its certificate showed a vote that the log lacked (LOG-6).
- **Fix.** A start ignores a block of a gateway or an adjacent chain if it has another record with the head's first view, or if the head replaces its branch
  by RESTART-4.
- **Test.** `a_gateway_with_an_undone_branch_makes_no_restarted_node_lose_its_log`.
- **Open.** The same mistake is in `CitedBranch::check_proof`, which compares a cited certificate with the accepted record only by its view
  (`a_mint_of_a_branch_that_a_second_restore_has_undone_is_invalid`). It needs a Byzantine node. Comparing the digests of records with equal first views is a
  change of a validity rule that has not been tried, and would not cover an undone branch with a higher first view. A Byzantine member can also show a
  certificate of the undone branch as its testimony, which has no header.
