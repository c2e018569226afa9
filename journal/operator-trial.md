# Operator trial

A model that had written none of the code followed [operations.md](../docs/operations.md) and the pages that it links. It was one
run, and no person has tried the guide.

Five virtual machines had 8 AMD EPYC cores each and no added network delay. The network was a production one with 2 shards,
1 zone, 40 nodes and a 1 s epoch.

| Machine | Seats in each committee | Also |
|---|---|---|
| host-1, host-2 | 3 | A contributor and a TLS gateway |
| host-3 | 2 | A contributor |
| host-4 | 2 | The coordinator, the private certificate authority and the wallets |
| The spare | | Became host-2 |

The load was 4 wallets with real proofs. Each ran `wallet send --id pay-N` to the next one in a loop, 2 of them across shards,
for about 2 payments per second in total. It shows continuity, not capacity.

## Steps

| Step | Commands | Result |
|---|---|---|
| Ceremony of 3 parties | `ceremony init`, 6 times `contribute`, `start-phase-2`, `finalize` | 5 min 47 s: 21 to 26 s for each contribution, 177 s for `start-phase-2`, 17 s for `finalize` |
| Genesis | 40 times `genesis init-node`; `genesis assemble` on each host, without `--test-network` | 4 identical network files |
| Verification | `ceremony verify --network --receipt --receipt` by each contributor | Valid, 18 to 19 s |
| Start | `node --initialize`, `node`, `genesis init-gateway`, `gateway` | All 40 nodes ready 1.2 s after the last host started |
| Cross-shard payment over TLS | `wallet restore`, `shield`, `create`, `send` | Settled in 2.5 s. Without the authority's certificate, the wallet refused both gateways |
| The same through SOCKS5 | `send --proxy`, with microsocks | Settled in 2.5 s; the proxy logged a connection to each gateway |
| host-2 destroyed with its disk, under load | | Every committee ran at 7 of 10 for about 95 s |
| host-2 replaced at another IP address | The backup, and `node` without `--initialize` | 12 nodes voted within 4 s of their start; no other process was restarted |
| A key of shard-0 replaced, under load | `committee propose`, 7 times `approve`, `apply`, 9 restarts | The new key voted 10 s after the old node stopped. `apply` refused 4 approvals |
| 3 other nodes of shard-0 stopped for 14 s | | Payments continued, so every certificate needed the new key. Its zone, the gateways and the wallets had the old network file |
| Rolling restart of 40 nodes and 2 gateways, under load | SIGTERM, start, wait for `/ready` | 21 s in total; 0.4 to 0.7 s for each node |
| Balances | `wallet balance`, and one `wallet restore` | All 4 exact after 589 payments. No `send` failed; the median took 2.0 s and the slowest 3.1 s |
| Audit, with the original network file | `audit`, and again through the rebuilt gateway alone | Passed: 2,650 blocks and 594 transactions in 0.7 s |
| A root key moved from host-3 to host-4 while the old node kept running, under load | `propose --first-view --peer-address --api-url`, 150 views ahead | The new key voted after 18 s |
| Balances and audit again | | Exact after 1,229 payments, with no failed `send`. Passed: 5,352 blocks and 1,234 transactions |

## Findings

| Finding | Change |
|---|---|
| Two seats of one chain on one machine got the same unit name | A unit is named after its directory |
| The guide linked the unit from a directory that the node can write, so a compromised node could become root | The guide copies it to `/etc/systemd/system` |
| The guide did not create the account, its directory or a certificate, or make the TLS key readable by the gateway | Added |
| The backup lacked the unit, and `init-node` cannot write it again for an existing key | Added to the backup |
| No scrape configuration, and no response to `ProcessDown` | `deploy/prometheus.yml`, and a row in the guide |
| `NodeSendsInvalidData` missed the first invalid responses, because the series starts with them | The rule also matches a new series. `promtool test rules` failed before and passes now |
| A gateway counted 9 root voters after the seat moved, and 10 once it had the change. The replaced node still reported that it was ready | [node.md](../docs/node.md#replacing-a-key-or-an-address) says both |
| `status` added an unreachable gateway's 3 s timeout to every age (4.9 s, with a limit of 5 s), and called 7 of 10 voters healthy | Ages are measured when each answer arrives |

## Not shown

- The machines had no running systemd. A script ran each unit's `ExecStart` as the `shardnote` account, so the units' sandbox
  settings never applied. `systemd-analyze verify` accepts all 40 node units and a gateway's.
- Prometheus 2.42 scraped recorded responses of 3 nodes and a gateway, not the live processes. It parsed all of them, and
  `CommitteeAtQuorum` and `CommitteeDegraded` became pending on the response from the outage. The metrics of the other rules
  were present, except the one above, but no such fault was caused.
