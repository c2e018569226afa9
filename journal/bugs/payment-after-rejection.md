# `serve` paid after a rejection or a revocation, and charged what it did not pay

- **Found by** two models that tested 0.4.0.
- **Symptom:** a request that waited for funds was paid after its approval was rejected or its token revoked. A request that failed
  with `request_expired` or `chain_behind` used the limit for 24 hours.
- **Cause:** the server judged and charged a request once, before the wallet had planned it.
- **Fix:** the wallet asks a `SubmissionGuard` within the write that stores each transaction. The server's guard judges the request again, and
  only it charges the limit.
- **Tests:** `check_withdrawals` and `check_limit` of `token_client.py`, and `only_an_execution_uses_the_limit`.
- **Cost:** one commit of `api.sqlite` for each transaction instead of each request. Concurrent requests that fit in the limit only one
  by one are refused after their proofs.
