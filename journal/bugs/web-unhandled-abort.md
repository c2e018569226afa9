# An aborted transaction was an unhandled error in the web wallet

- **Found by** a browser test that cleared the storage during a sync, once.
- **Cause:** an abort rejects the pending request and `transaction.done`. The check of the owner and both reads awaited only their request.
- **Fix:** one function runs every transaction, and awaits both.
- **Test:** `an aborted transaction stops the wallet without an unhandled error`. Its first version passed without the fix, because
  Playwright reports no unhandled rejection of a worker. It now listens in the worker and in the page.
- **Cost:** none.
