# Lookups filled a light wallet's server while its gateways were silent

- Found by: a model that tested the clients.
- Symptom: after 64 lookups of unknown ids, stored requests and the balance got 503 too.
- Cause: each such lookup held one of the 64 permits during its sync, which takes 315 epochs to fail, and failed syncs run one after another.
- Fix: requests that wait for a gateway hold at most 48 permits. The lookup of an order ends after 30 s of silence.
- Tests: `light_server_answers_beside_lookups_that_wait_for_gateways`, `lookup_of_an_unknown_order_ends_while_all_gateways_are_silent`.
- Cost: a light wallet's server creates 48 requests at once instead of 64.
