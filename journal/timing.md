# Chains that never halt for good

Four unrelated conditions stopped chains, although 7 correct nodes were connected: slow links, a step of the clocks, a proposal that
every leader repeated, and silent name servers. Figures are in simulated time unless they say otherwise.

## Timeouts

At a round trip of 340 ms every chain stopped, and at 280 ms a restarted node never rejoined. The node had about 52 durations in six
notations, and only the view timeout could grow, to 310 ms. The settlement bound of 2,910 ms existed only as a table in the docs.

| Option | Verdict |
|---|---|
| Long fixed timeouts in Commonware | Simplex skips a dead leader only after more than its certification timeout, and each silent peer would cost a whole fetch timeout on a healthy network. Not built |
| Multiply every timeout by `exchange / 25 ms - 1` | At a 2 s round trip that is 79: a view of 7.9 s and a bulk fetch of 158 s. Not built |
| Double after failed views only | Needs several failed views to react, and knows nothing while a node is not voting. Kept only as the second part |
| **Base plus a multiple of one measured delay** | Chosen. Each timeout grows by the round trips that it contains |

The view timeout first had a weight of 4, which equals the multiplication. At a 60 ms round trip that would have given Byzantine leaders
156 ms where they had 128 (derived). With a weight of 2 it is twice an honest view, as before. View durations are stored less the delay
that the polls explain. Otherwise the timeout would stay high for seven more views after the links recover, and three stalling leaders
would use 4 s each.

Commonware's timeouts are fixed at its start. The earlier adapter ended the sleep of the task with the label `voter` early. Making a sleep
longer needs more: a deadline that has passed cannot be told from a request to end the view at once. So each timeout is now configured as
a distinct placeholder of 2 to 6 minutes, which the runtime context replaces. That also covers both resolvers, and the label is gone. It has
two costs. The node must detect silent leaders itself, and the resolver charges a peer the whole placeholder for a timeout, so it avoids
that peer for longer.

A leader sizes its block to three quarters of the view timeout, which is twice a view. Without the limit of 310 ms, each would make the
other grow, and overload would loosen the limits of admission. So block sizes and admission follow only the polls. That is reasoning, not a
measurement. It was first blamed for a failure of the backpressure test, wrongly: there, an empty block had reset the mock's throttle, and the
zone took 500 outputs per second instead of 400.

Latency grows linearly: a transfer takes about 10 round trips. docs/timing.md has the figures. With 3 dead nodes in each committee
and a round trip of 2 s, four builds gave 24 to 42 s.

## Clocks

With all clocks a year ahead for 3 s, one block got that timestamp. Every later leader proposed it plus 1 ms, and every voter refused.

| Option against the step | Verdict |
|---|---|
| Stop signing while the wall and monotonic clocks disagree | Turns a clock fault into an outage, and Commonware's timers still read the wall clock |
| Limit a timestamp's distance from its parent | A chain that was down for a day would need many blocks to reach the present, and wallets could not judge staleness |
| **Run the whole node on uptime plus a trusted boot time** | Chosen. No code above the runtime changed |

A step cannot be told from a correction except by its duration or by other nodes' blocks, so the node uses both. The boot time is saved with
the kernel's boot id, because a restart during the step would otherwise let it through. A reboot with a wrong clock still does.

| Option for a chain that is already ahead | Verdict |
|---|---|
| Accept the parent's timestamp plus 1 ms, and count expiry in a separate active time | The chain runs, but its date stays wrong for a year. Invoices, the days of light wallets, staleness and pruning all read that date |
| An operator's command | Needs 7 operators of each of 73 committees |
| **Let the timestamp go back by 20 epochs or more** | Chosen |

The price is that timestamps are no longer ordered by height. Wallets release the notes of an expired transaction, so an anchor must never
become valid again: a correction deletes all of them. A Byzantine leader must not be able to cause that. The threshold was first 20 s, above
the largest lag (18 s) and lead that voters accept. The simulation then stalled a chain for 15 s. It is now 4 s, and the lag backs off
only if the voter has executed the parent and sees that the block is no correction. So no vote waits on a withheld parent.

## Repeated proposals

Three faulty shard nodes could stop their zone with a report whose certificate became invalid after it was buffered, or with one that was
padded to 2 MiB with real descendant headers.

| Change | What it covers by itself |
|---|---|
| A report that the ledger refuses for its certificate is dropped and pulled again | The replaced key |
| A receiver asks its other senders when a proof has more than 8 descendants, and keeps the shortest | Padding: at 250 Mbit/s the zone certifies within 1.5 s, in blocks below 10 kB |
| Timeouts grow after failed views | A proof of 2 MiB without a shorter form, at 100 Mbit/s |
| An empty block in every third view after 20 failed ones | Any entry that never arrives |

Rotating the first child with every view was rejected. The other children's blocks would then reset the growing timeout, and a child whose
report is large for a good reason would never be certified. The rotation comes after 10 views.

**A wrong guess.** The empty block was meant to cover refused entries too. In a test where all ten leaders proposed one invalid proof, the
chain still did not advance. The probable cause is that simplex takes a leader's own block as certified, so that each leader built on its own refused
block. Leaders now run the voters' check of proofs on their block, normally from the cache, and that test passes.

## Name servers and sockets

Commonware resolves a name on every dial, on the thread pool that also executes blocks, and a lookup cannot be aborted. Giving it only socket addresses
would have needed a task that polls every name. Replacing its `Resolver` keeps lookups on demand. The same context splits socket calls into
64 KiB, because Commonware's timeout covers a whole call: a message of 5 MiB had needed 8.4 Mbit/s.

Unauthenticated connections have no owner, so the newest evicts the oldest. That defeats idle connections. It does not defeat a sender that opens
128 connections within one round trip at both ends of a link.

## Details as of release 0.4.0

### Timeouts and backoff

Each timeout is a base plus a multiple of the node's *backoff* B, which is 0 on a healthy network and at most 8 s.

| Timeout | Value |
|---|---|
| A view, once a block is due (the *view timeout*) | Twice an honest view, and at least 100 ms + 2 B |
| A view in which nothing is due | 310 ms + 4 B |
| The silence, while a quorum is not silent, after which a leader is skipped without a wait | 340 ms + 4 B, and at most the next value |
| The silence after which a leader counts as failed | 1,250 ms + 4 times the part of B from TIME-1 |
| A view whose leader has failed or answers no poll, or in which 4 members answer none or have voted to end it (rule TIME-4) | 350 to 700 ms |
| A view from which a start bound bars its leader, or so many members that no quorum is left (rule TIME-4) | One message delay |
| A request for a certificate | 250 ms + 2 B |
| A request for a whole block | 750 ms + 4 B |
| A request for a run of blocks or a part of a snapshot | 2,000 ms + 8 B |
| A pull of a child chain's reports | 200 ms + 2 B |

The delays of gossip grow in the same way. B is the sum of two parts:

| Rule | Raises B | Lowers it |
|---|---|---|
| TIME-1 | A node polls its committee every second. An *exchange* with a peer is their round trip plus two disk syncs, each the median of the last three. This part is the sixth shortest exchange, less 50 ms. A peer that has not answered for 3 s is left out, and so is one that has not voted in a current view for 3 s while six others have | The next poll |
| TIME-2 | An *honest view* is the fourth longest of the ten leaders' latest views. When views of four leaders expire without a finalization, the view timeout becomes 310 ms, and each further expiry adds half. This part is half of what exceeds 310 ms and TIME-1 does not explain | A finalization, and seven fast views |

Three faulty nodes can raise neither part while the other seven are fast. Block sizes and the age limits of
admission follow only TIME-1, so that slow views under overload do not loosen them.

These are the times from a submission until its shard has the root's decision, in one run with simulated time and real proofs
(`cargo test --release --workspace --test services slow_network -- --show-output`):

| Round trip | Settlement | With 3 dead nodes in each committee | A restarted node votes after | Settlement 10 s after the end |
|---|---|---|---|---|
| 10 ms | 0.6 s | | | |
| 500 ms | 5.2 s | 6.8 s | 2.1 s | 0.6 s |
| 2 s | 19.5 s | 42.1 s | 8.4 s | 0.6 s |

The promise of 3 epochs does not hold on such links. Wallets refuse a cross-shard payment unless it has `--allow-delay` (rule
WALLET-3), and the root refunds it once the delay exceeds 10 epochs (rules MASK-1 and MASK-2).

The metrics `backoff_ms`, `view_timeout_ms`, `view_duration_seconds`, `overdue_views` (timed out on this node) and `expired_views`
(timed out on a quorum) show the current state.

### Clocks

A voter accepts a timestamp from 2,000 ms + 2 B behind its clock to 500 ms ahead. It delays its vote, by at most 120 ms, until the
timestamp is at most 100 ms ahead. A node whose clock is more than 500 ms wrong counts as failed.

Two tolerated clocks can differ by 1,000 ms, so status polls carry the time. If four peers are ahead by at most that, one of them is correct,
and the voter adds the fourth highest lead to the 100 ms. It accepts that much too (rule TIME-8).

A node's clock is the machine's uptime, suspensions included, plus the boot time. It follows a time daemon's gradual corrections, but
not every step of the system clock (rule TIME-3). The file `data_directory/clock` keeps the boot time until the next reboot, so a
restart during a step changes nothing.

| The system clock steps | The node follows it |
|---|---|
| By at most 100 ms | At once |
| Towards the newest block's timestamp: forward by over 500 ms, or back by over 10 minutes | At once. This covers a node that booted with a wrong clock, and a paused virtual machine |
| Otherwise | Once the step has lasted 30 s plus its size, or 10 minutes if that is shorter. It logs a warning when it starts to ignore the step |

A node that follows a step back of more than an epoch restarts within its process. To make a node take the system time at once, stop
it, delete the file and start it.

### A timestamp in the future

A wrong time reaches a chain only if most of its machines boot with it, or keep it for longer than the times above. Correct the clocks; nothing else is needed.

| The newest block is ahead by | The chain |
|---|---|
| Less than 4 s | Waits for that time |
| 4 s or more | Makes a *correction*: a block with the current time (rule BLOCK-2) |

A voter allows a correction a lag of only 2,000 ms, so no leader can force one. A correction expires every earlier anchor, so a payment that was not yet saved fails and can be sent again.
No saved transfer is lost. A correction does not move ledger time.
The blocks before it keep their wrong dates. While the root's clock is more than 10 s ahead of a shard's, the root refunds that shard's
cross-shard transfers.

### Connections

| Condition | The node |
|---|---|
| A connection is silent for 5 s, or moves less than 64 KiB of a message in that time | Closes it and dials again. A dial with its handshake may take 20 s |
| A dial fails | Pauses for a random time of at most 2 s, because it refuses the peer's own connection while it dials |
| Two peers dial and refuse each other | If its seat is the later one, pauses three times as long as the dial took, and at most 10 s |
| 128 inbound connections have not authenticated yet | Closes the oldest for each new one |
| A name server does not answer | Keeps dialing the peer's last address, and accepts its connection. Each host name has at most one lookup, on a thread of its own |
| A peer's address in the network file is malformed | Logs an error, does not dial that peer, and accepts its connection |
