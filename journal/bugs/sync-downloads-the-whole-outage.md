# A sync downloaded every block of an outage

- **Found by** the full-size run of 0.4.0 with the root down for 45 s. Syncs had 4 to 17 MB, and took 40 to over 60 s.
- **Cause.** A complete sync downloaded all unminted blocks of its shard, and each download made ingest convert them again.
- **Fix.** Rule LIGHT-10: a wallet downloads at most 768 outputs from its gateway's memory, and otherwise reads [tables of the unminted batches](../syncs-without-a-mint.md).
  The check for a move uses the same tables, so it no longer skips a long tail.
- **Tests.** `bytes_of_a_sync_are_bounded_while_the_root_is_down`, the same for the zone and for a shard that is cut off, and `check_finds_a_move_in_a_long_tail`.
- **Cost.** While a tail is long, a wallet's peers learn its shard, and the 4 operators vouch for a batch's height and times, as they do for a minted one.
