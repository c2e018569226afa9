# No light wallet synced with a private certificate authority

- Found by: a model that followed docs/operations.md as an operator.
- Symptom: every light sync failed with "operator is unreachable or lacks the tables", while scan wallets worked and no log named a certificate.
- Cause: gateways reached each other, and nodes reached gateways, with `ClientOptions::default()`, and discarded the errors.
- Fix: `ca_certificate_file` in both configurations is the basis of every connection between servers. `LoggingTransport` logs the first failure of each outage.
- Test: `reaches_peers_whose_certificates_come_from_a_private_authority` in the gateway's tests.
- Cost: a network with a private authority must add the setting to each gateway and node.
