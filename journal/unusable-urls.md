# One mistyped URL stopped every wallet and gateway

- Found by: a model that tested the operators' commands, and a model that reviewed the code.
- Symptom: `init-operator --url` with a path, or `committee propose --api-url` without a scheme, succeeded. Wallets, audits and gateways then failed at start.
- Cause: three versions of one rule, and readers that failed on the first unusable entry.
- Fix: every writer calls the clients' parser, `check_url`, which now also refuses an invalid port. Readers treat an unusable entry of the network file as a server that is down. A URL in `--gateway` is still an error.
- Tests: `serves_with_unusable_urls_in_the_network_file` (gateway), `unusable_url_in_the_network_file_is_skipped` (wallet), and the commands' cases in `crates/cli/tests/devnet/genesis.rs` and `committee.rs`.
- Cost: none.
