# A new webhook replayed old sales, and a restored one missed sales

- **Found by** two models that tested 0.4.0, and one that read its code.
- **Symptom:** a light wallet's new webhook announced every earlier cross-shard sale. After a restore, neither a recovered invoice nor one
  that was paid before `webhook create` got `invoice.paid`.
- **Cause:** a webhook started at a height, which a light wallet's receipts lack. It derived events from one pass over the payments,
  and no backup had its position.
- **Fix:** it follows the payments and the requests from a position in the wallet's database, and `api.sqlite` records the id of each
  event. [server-state.md](../server-state.md) has the options.
- **Tests:** `webhook_client.py`, and `database_of_version_1_opens_whole`.
- **Cost:** `api.sqlite` has schema version 2, and one row for each event and webhook. A webhook reads the history once at its start.
