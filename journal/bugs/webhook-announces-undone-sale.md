# A server sent queued messages about sales that a restore had undone

- **Found by** a model that read the code.
- **Cause:** delivery started before the first poll, which finds the history conflict. With a restored wallet beside the old `api.sqlite`, nothing stopped it.
- **Fix:** messages about payments wait for the first poll that is not stale. Those whose payment the wallet then lacks are deleted with their event, so
  a payment that arrives later is announced again.
- **Tests:** `check_undone_backlog` of `webhook_client.py`, and `only_approvals_are_due_before_the_first_fence`.
- **Cost:** a server that starts while its shard is stalled, or without a gateway, delays these messages until that ends.
