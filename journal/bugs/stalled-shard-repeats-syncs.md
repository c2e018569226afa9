# A wait on a stalled shard repeated complete syncs

Found by a model that tested 0.4.0. Without its zone, one wait of 20 s had 42 refused streams and 4.4 MB.

**Cause.** A stream starts at the position that the wallet's shard has minted. That position left the retained tables, and no sync
could move it.

**Fix.** Rule RECORD-7: such a stream gets checkpoints without a pass. The wallet syncs after two refusals only if a checkpoint shows
an unread leaf.

**Test.** `wait_on_a_shard_that_mints_nothing_needs_one_stream_and_no_sync` and `expired_streams_cause_a_sync_only_after_a_mint`.

**Cost.** One more checkpoint precedes the sync after a gap. When the shard mints again, each of its waiting wallets still runs one
complete sync.
