# Bugs: setup and upgrades

## A ceremony command replaced a file that appeared while it ran

Found by a model that tested the operator's tools. Two runs with one `--output` both succeeded, and one transcript was lost.

**Cause.** The path was checked minutes before the rename.

**Fix.** The rename itself fails if the path exists.

**Test.** `a_file_that_appears_while_a_command_runs_is_kept`.

**Cost.** An existing output must be moved away first.

## A network of 0.1.0 with a mistyped account could not be upgraded

Found by a model that tested the operator's tools. One opening account was no curve point, and all 30 nodes of 0.2.0 exited. The
account is part of the network id, so no edit helped.

**Cause.** A check for new networks ran whenever a network file was read.

**Fix.** Only `genesis assemble` checks the accounts.

**Test.** `reads_a_genesis_with_a_mistyped_account`.

**Cost.** None known.

## Offline commands needed certificates

Found by a model that reviewed libraries. With an `https` gateway and no system certificates, `address` failed. A proxy that took 6 s
never connected.

**Cause.** Opening a wallet built its TLS settings, and a proxy had the 5 s of a direct handshake.

**Fix.** A connection whose TLS settings cannot be built fails at its first call. `--ca-certificate` uses the servers' reader, which
refuses a file without a certificate. A handshake through a proxy has the request's timeout; a wallet's first probe still ends after 10
s.

**Test.** `only_a_connection_needs_system_certificates` and `connects_only_through_the_socks5_proxy`.

**Cost.** A silent proxy is noticed later.

## No light wallet synced with a private certificate authority

- Found by: a model that followed docs/operations.md as an operator.
- Symptom: every light sync failed with "operator is unreachable or lacks the tables", while scan wallets worked and no log named a certificate.
- Cause: gateways reached each other, and nodes reached gateways, with `ClientOptions::default()`, and discarded the errors.
- Fix: `ca_certificate_file` in both configurations is the basis of every connection between servers. `LoggingTransport` logs the first failure of each outage.
- Test: `reaches_peers_whose_certificates_come_from_a_private_authority` in the gateway's tests.
- Cost: a network with a private authority must add the setting to each gateway and node.

## One mistyped URL stopped every wallet and gateway

- Found by: a model that tested the operators' commands, and a model that reviewed the code.
- Symptom: `init-operator --url` with a path, or `committee propose --api-url` without a scheme, succeeded. Wallets, audits and gateways then failed at start.
- Cause: three versions of one rule, and readers that failed on the first unusable entry.
- Fix: every writer calls the clients' parser, `check_url`, which now also refuses an invalid port. Readers treat an unusable entry of the network file as a server that is down. A URL in `--gateway` is still an error.
- Tests: `serves_with_unusable_urls_in_the_network_file` (gateway), `unusable_url_in_the_network_file_is_skipped` (wallet), and the commands' cases in `crates/cli/tests/devnet/genesis.rs` and `committee.rs`.
- Cost: none.

## The way back to 0.1.0 halted a chain

- **Found by** a model that tested the operator's procedures. It started 4 nodes of a committee with 0.2.0, restored the copied data
  directories and started 0.1.0. Those nodes had lost their votes. With the vote marks restored too, the second upgrade lost them.
- **Cause.** The first start deleted `<key_file>.votes`, which is outside the copy. It also left a log, and the second upgrade marked that
  log as lost although the newer journal was intact.
- **Fix.** The mark is deleted at the node's first write to the log, which precedes its first vote and needs 6 answering peers. A
  migration replaces an existing log with an intact journal that has all of its votes.
- **Test.** `migrates_the_votes_and_blocks_of_each_release` in `crates/node/src/migration.rs`. It had required the early deletion.
- **Cost.** None. There is still no way back once 7 nodes of a committee have run the new release together: 0.1.0 lacks their new votes.
