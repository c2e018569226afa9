# A slow voter cost a chain its capacity

## Problem

With 3 seats of every committee stopped and a fourth paused for 180 of every 210 ms, a zone refused a tenth of 2,500 transfers/s. Two
mechanisms turned its latency into lost capacity.

- The six fast nodes voted to nullify each view after 100 ms. That needs the slow voter too, so it ended no view sooner, and it discarded the block.
- The size limit halved for every 220 ms since the parent, and shrank by a quarter after each slow view, although size had not caused the delay.

## Options for the timeout

| Option | Verdict |
|---|---|
| Allow a view an epoch while exactly 7 members are active | An earlier prototype refused nothing. But 3 Byzantine nodes can feign silence, and then cost an epoch for each view. Not built again |
| A voter that holds the proposal does not time out | A Byzantine leader gains the verification time of a full block. Not built |
| **An unsigned notice first, and a nullify vote only after 7 notices** (rule TIME-5) | Chosen. It needs no estimate of who is alive, so silence gains nothing |

The notice is sent 10 ms before the timeout, so the derived bound against Byzantine leaders stays at 2,930 ms. The slow node is the
seventh sender, so its timer must not expire because of its own pause (rule TIME-6). A late step counts a third, because a node that is
always late must still time out when a proposal is lost. Silence is measured from the last time that a quorum was heard, because a quorum
that waits for a slow voter sends nothing, and so hid the dead leaders.

## Options for the size limit

| Option | Verdict |
|---|---|
| No limit | An earlier prototype made blocks of 3 MiB and late transfers |
| A limit in proportion to the view timeout | On a slow machine, each would make the other grow. Not built |
| **The leader's own rate of receiving and verifying blocks** (rule TIME-7) | Chosen. It omits the wait for votes. It halves only after an honest leader's view has expired |

## Results

`scripts/reproductions/slow_seat_outage.py` on 16 cores at opt-level 2, with simulated proofs that were really verified, and before rounds.
Each row is one run. The notices and the size limit were not measured apart.

| Slow seat | Build | Refused | p99 of the settled | Slowest | Its chain's blocks/s | Expired views/s |
|---|---|---|---|---|---|---|
| Zone, 2,500/s | 387d1ff | 6,080 of 62,500 | 1,562 ms | 2,129 ms | 4.5 | 2.3 |
| Zone, 2,500/s | With both rules | 0 | 815 ms | 955 ms | 6.6 | 0 |
| Root, 2,500/s | With both rules | 0 | 933 ms | 1,075 ms | 2.7 | 0 |
| Shard, 313/s each | With both rules | 0 | 817 ms | 1,039 ms | 7.4 | 0.1 |

`a_paused_voter_costs_no_block_and_no_capacity` checks a shard in simulated time. Packet loss on real connections was not run.

## Wrong guesses

- The notices seemed to replace the count of votes in rule TIME-1; see [one-slow-disk](bugs/consensus.md#one-slow-disk-halted-a-chain-of-7-nodes).
- Three tests injected their faults while the committee was still in the barred views of its start, and passed by the phase of a 50 ms poll.
  One more channel shifted that phase. They now wait for blocks first.
