# A restore started too late after backdated blocks

Found by a model that reviewed the wallet, and reproduced by another. After a shard's clocks had been 4 days behind, a restore showed
0.00 of 100.00.

**Cause.** A binary search over timestamps located the first day, and ended in the backdated blocks. Operators likewise took the first
page that ends on that day, even a backdated one.

**Fix.** The search runs on the root, and also requires the active time, which never decreases, to be before the day. A shard block
then counts as earlier only if it has minted no later epoch. A new wallet's first day is at most that of the active time, so no wrong
date on any chain can move its scan's start past its creation. Operators take the first page of any day from that one
to that of their newest page, or to 8 days after the later of that one and the day that the epochs since the first page have reached.

Active time alone, as an earlier attempt had it, starts too late for the mnemonics of 0.2.0 once the root has been down for a day.

**Still possible.** The root itself must be backdated for each. A mnemonic of 0.2.0 or a till key starts too late if those blocks are
within the root's total downtime of its first day. Only reading every header would exclude that: a binary search cannot tell such
a block from a true one of that day. Starting before the root's first correction would lengthen every later restore without limit.
`restore_of_an_earlier_release_starts_before_backdated_blocks_of_the_root` requires the failure. A restore by queries starts too late while
the newest page is itself backdated by more than 8 days, and the root was down that long or the first page is backdated too. That ledger
equals one whose pages were dated ahead and then corrected, which must not lengthen every new wallet's first sync.

**Tests.** `restore_starts_before_backdated_blocks_of_its_shard`, `restore_starts_before_backdated_blocks_of_all_chains`,
`a_backdated_page_does_not_shorten_a_restore`, `a_backdated_newest_page_does_not_hide_the_days_on_which_the_root_ran`.

**Cost.** A second binary search. A new wallet's restore, and a new light wallet's first sync, start earlier by the root's total
downtime. After a date in the future has come, restores with an earlier first day start at the first page that had it. Not measured.
