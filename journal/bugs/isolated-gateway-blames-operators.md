# A gateway that was cut off said that phones cannot see payments

- **Found by** the first browser test of the status page across a partition between gateways.
- **Symptom:** the page said in red that phones cannot see new payments, and named 4 operators as not serving. All 4 were serving.
- **Cause:** [an earlier fix](page-blames-network-for-own-faults.md) needs one reachable peer to vouch for the rest. With none, the page
  fell back on its own probes, and a unit test required that.
- **Fix:** with no peer it says that it does not know, and why. The problem stays critical, because its alert needs all gateways to agree.
- **Tests:** `status-page.slow.ts`, which failed before, and a row of `a_gateway_says_only_what_it_knows_and_blames_no_network_for_its_own_faults`.
- **Cost:** if all other operators really are down, only `shardnote status` says so.
