# A moment's delay of one peer started a storm of failovers

- Found by: a model that ran 800 member payments/s on 32 shards, with one serving process for each operator.
- Symptom: without any fault, the p99 of `paid` rose from 1.2 to 21 s. In 20 s, 64,600 streams ended as `peer_failed`, while peers were late for only 2.5 s
  in all. The passes answered 14.6 million queries to catch up, and 6.4 million live ones.
- Cause, inferred from those counters: every entry gateway named a late peer at the same moment, which restarted three quarters of the waits. A restarted
  stream's own answers cross no network, so it named whichever peer was 2.5 epochs behind them in its sweep. The other 3 operators' passes were wasted, and
  the next stream was older still.
- Fix: each cohort stays at a late peer for a random time. A peer is measured against the other two peers, and the entry gateway adds the delay of its own
  sweeps to the timeouts. Sweeps use at most half of the cores, and in an overload a stream that is far behind starts only once they keep up.
- Test: `short_pause_of_a_peer_moves_only_the_cohorts_with_a_shorter_delay` fails without the random time. The storm itself was not reproduced on one
  machine, whose loopback never limits the answers.
- Cost: after an operator fails, a cohort moves after 0.6 to 1.25 epochs instead of 0.6. Two peers that stall together are named after 5 instead of 2.5.
