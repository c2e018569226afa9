# A stall by wrong clocks grew every log without a limit

- **Found by** two models that tested 0.4.0. With 4 wrong clocks, or one beside 3 stopped nodes, each log grew by up to 0.4 MiB a minute, which would fill the documented 256 MiB in about 10 hours.
- **Cause.** No block got a quorum, but all nodes voted to end each view. Each view adds a block and a nullification, and only a finalization removes them.
- **Fix.** Rule LOG-9: after 60 epochs without a finalization, a node stops voting while 7 members answer and no 7 have about its time. Three faulty peers cannot cause that.
- **Rejected.** Dropping the blocks of nullified views leaves simplex's journal growing. A timeout that grows without a limit delays the chain's return after the repair.
- **Test.** `a_stall_by_wrong_clocks_does_not_fill_the_logs`.
- **Cost.** Such a node reports `catching_up`, and only its log names the clocks.
