# `fleet` ignored `SHARDNOTE_CA_CERTIFICATE`

- Found by: a model that tested the guards of 0.4.0.
- Symptom: the generated units lacked the private authority, so they could not reach the gateways.
- Cause: its option was the only one of that name without the variable.
- Fix: it reads the variable too.
- Test: `check_generated_files` of the genesis tests.
