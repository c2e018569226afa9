# Without a quorum, a backfill idled before each frame

- **Found by** a model that tested the fix in `backfill-on-a-slow-link.md`, which caused it.
- **Symptom.** With 6 restarted nodes, 400 to 530 blocks took 62 to 97 epochs on an idle link.
- **Cause.** Each frame waited 30 epochs for a catch-up that downloads nothing before a quorum has answered.
- **Fix.** Until then the wait is 2 epochs, which leaves time for the first polls.
- **Test.** `a_backfill_does_not_wait_for_a_catch_up_that_lacks_a_quorum`.
- **Cost.** If the first polls take longer, a frame shares the link with the catch-up. Not measured.
