# Two rules that trusted timestamps

## Rejoining without a log (LOG-6)

Three faulty peers can inflate their last views, so the 7th report may never be passed. The fallback accepted a block dated 60 epochs
after the node's start. Three peers that finalize alone and hide their certificates can supply such a block from before the node's
last vote, if the chain's clocks were ahead or the node's is behind: `a_hidden_block_that_is_dated_in_the_future_does_not_end_a_rejoin`.

| Option | Finding |
|---|---|
| A random value of the node in a final header | Sound, but it needs a header field, a message and a rule for several rejoining nodes. Not built |
| A certificate with 4 signers that had reported lower views | Unsound: a stale correct peer can add a late finalize vote to an old view. Not built |
| **Final blocks of 4 leaders, each above the view that its leader had reported** | One leader is correct, so its block is as new as a random value would prove. It needs no clock and no format, and no 7th peer |

## The refund cutoff (REQ-2, MASK-4)

A wallet calls an invoice unpaid once a seal is so late that MASK-2 refunds every batch that could hold its payment. A correction made
seals accept those batches again: `a_correction_does_not_accept_a_batch_that_an_earlier_seal_has_ruled_out`, without proofs.

| Option | Finding |
|---|---|
| The cutoff never falls | After a step of one year, every cross-shard transfer is refunded for a year. Not built |
| It stays until the source shard makes its own correction | A shard whose clock was right never makes one. Not built |
| **It stays until the source reports that it has minted the correction** | Every batch that was saved before the correction precedes that report. Refunds last about two seals longer. The header holds the pending shards, because a pruned block is executed without its parent's statuses |

No ledger rule covers a payment that is *saved after* the correction. If the root and the payee's shard were both ahead, the invoice
may not have expired by the true time. The ledger sees no expiry, and cannot tell a forward step from a stall. Only the payee's own
clock can rule that out. Expiries, anchor windows and refunds in active time would need no clock, but new requests and batch headers.
