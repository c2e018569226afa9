# Waits missed payments after a power loss of all servers

Found in a [full-size run](../member-path-at-the-peak.md) with 2,500 member payments/s. All nodes and operators lost power in seconds 43 to 50, and were
started in seconds 56 to 59. 22,705 waits ended unpaid although their payer had `settled`. 4,474 of them were due after second 60, and the last at second 80.
Syncs were still timing out when the run ended at second 85. No saved payment was lost.

**Cause.** A restarted serving process read only the newest 8 seals and the newest 8 blocks of each shard. It refused every older wait as expired, and each
such wallet ran a complete sync. That is 75,000 syncs at once, where the operators otherwise get 58 a second.

**Fix.** Rule RECORD-12: the process [builds the earlier tables](../record-backfill.md) that streams ask for, once for all of them.

**Test.** `wait_continues_after_a_restart_of_all_operators` and `wait_reads_the_unminted_batches_from_before_a_restart_of_all_operators`.

With real processes, 2 shards and 10 member payments/s, all serving processes were killed for 11 s. That gave 417 expired streams and 2,415 table queries before the
fix, and 0 and 191 with it, in one run each. When nodes and ingest were killed too, even the old build had no expired stream in 3 runs. Presumably a serving process then
starts at the tip of its ingest's archive, and 8 seals of that small ledger reach back far enough. So those runs do not show that this was the only cause at full size.

**Cost.** After a restart, ingest serves up to 35 epochs of seals and 512 batches of each shard once more to each serving process. A wait from before the
restart gets no record until its tables are built.

**The waits that still fail.** In a later run, 1,937 waits from before the loss ended with an error. They lasted 30 s, and the operators were current only 26 s
after the loss. A wait does not give up early: in `wait_continues_until_its_deadline_through_an_outage_of_all_operators`, it shows the payment after an outage of 23
of its 30 epochs. A wait that ends before that cannot know, and its error says so. Lengthening only the unpaid ones would show which were paid.
