# A payment that was minted just before an outage waited for a sync

Found by a model that read the code; the manual listed it as a limit. It affects up to 0.4 epochs of all payments, cross-shard ones too.

**Cause.** A tick ends only with a later seal, and an answer is sent only once the shard has minted its whole table. If the root stopped
within a tick, there was no table. If the zone did, the table had leaves that the shard never minted.

**Fix.** Rule RECORD-9: after 1.25 epochs, a [tail table](../tail-tables.md) covers the minted part of that tick.

**Test.** `minted_outputs_of_an_unfinished_tick_have_records`, for both cases.
