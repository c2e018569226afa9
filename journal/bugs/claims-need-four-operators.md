# A scan wallet could neither redeem nor reclaim a code while 3 operators ran

- **Found by** a model that tested the clients.
- **Symptom:** both failed with `gateways_failed`, although a scan wallet needs one gateway.
- **Cause:** the code's wallet scanned only if the network file listed too few operators.
- **Fix:** in a scan wallet it also scans after its queries have failed. A light wallet can be a phone, and does not start such a download.
- **Test:** `scan_wallets_redeem_and_reclaim_through_one_gateway`.
- **Cost:** during such an outage, each code downloads the ledger from the day before its funding.
