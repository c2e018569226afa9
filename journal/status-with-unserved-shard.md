# `status` passed while no gateway reached a shard

- **Found by** a model that tested the operator's tools.
- **Symptom.** `send` failed with `stale`, and `status --nodes` exited with 0.
- **Cause.** A shard's progress came from the root and the nodes, and never from the gateways.
- **Fix.** `status` asks each gateway for its tips, and reports `shard_not_served` for an advancing shard of which none has a recent block.
- **Test.** `assesses_a_network`.
- **Cost.** One more request to each gateway.
