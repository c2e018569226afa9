# `wallet create` blamed the gateways for a pending shard

- **Found by** a model that tested growth on real processes.
- **Cause:** a pending shard has no checkpoint, so every gateway failed.
- **Fix:** after that failure, the root's certified status decides whether the error names the shard.
- **Test:** the test of `crates/cli/tests/devnet/growth.rs`.
