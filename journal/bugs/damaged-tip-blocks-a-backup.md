# A damaged newest increment blocked repairs, and a slow source delayed increments

Models that tested and read the backup found both.

| Cause | Fix | Test |
|---|---|---|
| If the newest manifest was unreadable and no source had a later block than its predecessor, no increment was written. The repair opens the newest one, so it repaired nothing | The recorder writes an increment whenever it has skipped an unreadable one | `a_damaged_newest_manifest_does_not_prevent_the_repair_of_older_increments` |
| The recorder asked the sources for the header of a damaged tip in turn, on its own thread | The search is a request like the others, and asks all sources at once | `a_source_that_hangs_during_the_search_for_a_damaged_tip_delays_no_increment` |

**Cost.** None. The blocks that only the unreadable increment held stay lost, and `verify` reports that file until it is deleted.
