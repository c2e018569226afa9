# After a second restore, a fence passed on the undone branch

- **Found by** a model that tested the operator's tools. One gateway was cut off during the second restore from an increment. Wallets that were
  restored from their mnemonics then showed an undone payment with `stale: false`.
- **Cause.** Both restores chose the same first view (RESTART-4), and a fence vote named only a view. The gateway combined the restored nodes' votes with
  its old block, whose view was higher. And a wallet compared a fence with its store only by height, so an honest gateway's fence passed on the longer,
  undone branch too. The first fix missed that, and a rerun of the tester's script showed it.
- **Fix.** A vote also covers the digest of the last record in its signer's head, and is verified with that of the fence's block. The message is unchanged
  on a shard without a record. A wallet is stale while its newest block has another last record than its fence, and reports `history_conflict` if a new
  fence confirms that.
- **Rejected.** First views from the time, for the reasons in [../restored-branches.md](../restored-branches.md).
- **Test.** `a_fence_vote_counts_only_for_the_branch_of_its_record` and `fence_of_a_second_restore_does_not_pass_on_the_undone_branch`.
- **Cost.** On a shard that has ever been recovered or restored, the fences of 0.4.0 and of this release do not verify for each other. Its wallets are
  stale until its nodes, their gateway and they themselves are upgraded.
