# A gateway with an undone branch stopped a current gateway

- **Found by** a model that tested the fix of [shared views](restores-share-views.md), on a network that 0.4.0 had restored twice from one increment. While a
  shard's nodes were down, a current gateway asked the surviving one for blocks, and reported `archive_conflict` until its restart.
- **Cause.** Any certified block that did not follow the archive was a conflict, unless a record abandoned its view.
- **Fix.** Such a block is only an invalid response if the archive's branch replaces its branch by RESTART-4.
- **Test.** `a_source_with_the_branch_of_an_earlier_restore_causes_no_conflict`.
