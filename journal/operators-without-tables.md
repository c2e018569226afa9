# Gateways that serve no light wallet counted as operators

- Found by: a model that tested the operators' procedures.
- Symptom: with 2 of 5 gateways lacking `key_file` or tables, no light wallet synced, while `status` counted 5 serving operators.
- Cause: the count read only `/serving`.
- Fix: a gateway reports `no_tables`. `status` and the alerts leave out a gateway with that problem or `no_operator_key`.
- Tests: `assesses_a_gateway`, and the case "two of five operators have no tables" in `deploy/alerts.test.yml`.
- Cost: none.
