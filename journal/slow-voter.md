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

## Details as of release 0.4.0

### Ending a view

A vote to nullify a view is final: its signer can no longer finalize that view's block. So a timeout alone causes no vote.

| Rule | The node | Reason |
|---|---|---|
| TIME-5 | Sends an unsigned *timeout notice* 10 ms before its timeout, and repeats it every 300 ms. It votes to nullify once 7 members, itself included, have sent a notice or such a vote | A nullification needs 7 members anyway. If one of them is still working on the block, the others wait for it |
| TIME-6 | Runs its timer in three steps. A step does not count if one sync of the log outlasts it, and counts a third if it ends late by half its length | A paused node, or one with a slow disk, must not time out because of its own delay |
| LOG-7 | After 32 blocks without a finalization, neither proposes nor times out in the view after a block that it has voted to finalize. It repeats that vote every epoch, until any member sends a notice | Each further block would grow the log. A member that cannot finalize the block sends the notice |

With 3 members down, a chain therefore runs at the pace of its slowest voter, and no live leader's block is discarded. Faulty members gain
nothing by silence, because the 7 correct ones send their notices at the usual time. By sending notices without votes, they can end a view
for which 4 correct members have timed out; rules TIME-1 and TIME-2 then raise the timeouts.
slow_seat_outage.py checks this on real processes.

### Proposals

A leader checks its block with the same functions as its voters. If the waiting entries fail, it leaves them out. After failed views,
proposals change, so that no entry can stop a chain:

| When | The proposal |
|---|---|
| Always (rule TIME-7) | A shard or zone block has at most the entries that take three quarters of the view timeout, counted up to 310 ms, and that limit is at least 384 KiB. The rate is the fourth highest at which the leader has received and verified the other leaders' latest blocks. It omits the wait for votes, so a slow voter shrinks no block. The first entry may be larger |
| Views of more than 3 leaders have expired since the last finalization | The limit halves for each further leader, down to 96 KiB, also on the root |
| Each 10 views since the parent | A zone or the root starts with another child's report |
| After 20 views | Every third leader proposes an empty block |
