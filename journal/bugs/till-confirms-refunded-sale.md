# A till confirmed a sale that its shop had refunded

- Found by: a model that tested 0.4.0 before its release; it was a known issue.
- Symptom: the customer got the goods at the till and the money from the office.
- Cause: a refund pays the customer, so a till's key opens none of its outputs.
- Fix: rule TILL-8. The change of the first refund has a tag that derives from the till's secret and the receipt number. A till that scans
  compares every output of its shard with one stored key for each sale. A till that reads by tags looks the key up when it confirms, from
  the hour of the sale. The tag of the return address was rejected, because a refund with `--to` lacks it. A third output to the till would
  have given the refund the public shape of a payroll, and a separate transaction a second fee.
- A tester of the fix found that a refund had no notice if 0.4.0 had made an earlier one. The shop now checks for the tag itself. A till that
  scans also missed a notice that it had read with 0.4.0. It now records the time of its upgrade. Confirming an earlier sale downloads its shard's
  blocks from that sale to that time. A rescan was rejected, because it reads every shard's outputs since the genesis.
- Test: `no_till_confirms_a_sale_that_its_shop_has_refunded`, `upgraded_till_finds_a_notice_in_the_blocks_that_it_has_read_before`.
- Cost: a scanning till recovers the lookup key of each output of its own shard. A confirmation in a till that reads by tags takes two
  syncs, and shows the gateways the hour of the sale. A refund that the ledger could not deliver still counts.

## Refunds that 0.4.0 made

A later tester's upgraded till confirmed a sale that 0.4.0 had refunded, because that refund has no notice. It does have the tag of the return address, which the
till knows. Both searches now also look for that tag, on each day since the sale. So a scanning till downloads the blocks again for each sale from before its
upgrade or import. A first version ended at the last block that 0.4.0 had read, and the tester's script, whose till had not synced, still failed.
`upgraded_till_confirms_no_sale_that_an_earlier_release_has_refunded` shows it.

A refund that 0.4.0 made with `--to` has nothing that a till's key can recognize. A till that scans also misses one that a shop makes with 0.4.0 after the till's
upgrade, because it would need a key for each sale and day. So the shop is upgraded first.
