# A stale wallet called a till unknown, and priced a paid id

- **Found by** a model that tested the clients.
- **Symptom:** `till retire` and `statement --till` answered `unknown_till` for a till that another copy had added. `send --dry-run` priced an id that
  another copy had paid, and did not say that the wallet was stale.
- **Cause:** neither looked at the fence.
- **Fix:** the first two fail with `stale`. The dry run has the key `stale` and the warning of the other reads.
- **Tests:** `stale_copy_does_not_call_a_till_unknown`. The tests of the commands check only that the dry run has the key.
- **Cost:** none.
