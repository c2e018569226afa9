# A gateway reported its own faults as outages of the network

- Found by: a model that tested the status page of 0.4.0.
- Symptom: with two failed links, the page said in red that phones cannot see payments. Just after a pause, it said that payments between
  shards do not settle.
- Cause: the page judged the network by its own probes and its own archive alone.
- Fix: if every peer that it reaches serves and reaches enough operators, the page warns of its own links. If the root's nodes have recent
  blocks that its archive lacks, it says that it does not know.
- Test: `a_gateway_says_only_what_it_knows_and_blames_no_network_for_its_own_faults`.
- Cost: for one or two epochs after two operators fail, until the peers have noticed, the page has only that warning.
