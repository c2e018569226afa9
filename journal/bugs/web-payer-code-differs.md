# The web wallet showed another code for a paid payer

- **Found by** a model that read the fix of [the same bug in the command line](restored-standing-request-differs.md).
- **Symptom:** one phone adds the payer "Farm", who pays. A second phone that has not synced since adds "Farm", and shows another code.
- **Cause:** `addPayer` called `create_new_sale`, which is for ids that no copy has used, and so skips the sync. A name is a chosen id.
- **Fix:** it calls `create_request`, like every chosen id. It looks the name up again after that sync, because another device may have saved it.
- **Test:** the last step of `restore.spec.ts`, which failed before.
- **Cost:** one sync for a new payer, which now needs a connection. Known payers need none.
