# A process without the token blocked `wallet serve`

- Found by: a model that reviewed the code.
- Symptom: one incomplete body or 1,024 idle connections without a token made authenticated requests fail with 429.
- Cause: all loopback clients share one quota, which was charged before the token was checked.
- Fix: `ServerOptions::token_check` runs first. A request without the token uses no quota, and its body is discarded.
- Test: `requests_without_the_token_use_no_quota`.
- Cost: none.
