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
