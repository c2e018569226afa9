# A sync process took an empty file for a recovery

Found by a model that tested 0.4.0. A first start on a full disk reported an abandoned branch and exited. A reader also found that an
unreadable `root-record` was rewritten, which kept the tables of an abandoned branch, and that failed reads of a seal were repeated
without a log line.

**Cause.** The file was written in place, any other content counted as another record, and any read error as no file. A disk fault
while moving the tables was fatal.

**Fix.** The file is replaced atomically, and a read error is a disk fault. Without a valid file, stored tables stay only if the root
has never had a recovery. The format needs no checksum: damage either fails to decode, or changes a record, and then the tables are
built again. A seal that stays unreadable is logged, and a panic of its read ends the process.

**Test.** `a_missing_or_damaged_file_discards_only_old_tables_after_a_recovery` and
`a_failed_write_leaves_no_file_and_a_failed_read_is_an_error`.

**Cost.** After any recovery of the root, a sync process that loses this file builds its tables again.
