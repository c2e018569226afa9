# A node without its log took an old block for a new one

- **Found by** a model that reviewed the node's safety, by reading.
- **Symptom.** A node that had lost its log and booted with a slow clock voted again below its lost votes, when 3 faulty peers revealed an old block that they had hidden.
- **Cause.** Three peers can inflate the bound from 7 reports, so a rejoin also ended at a block whose timestamp was 60 epochs after the node's start.
- **Fix.** No clock is involved. The second bound is the view of final blocks of 4 leaders, each above the view that its leader reported after the loss. One of them is honest, so its block is new. `RejoinBound::last_view` has the argument.
- **Test.** `a_hidden_block_that_is_dated_in_the_future_does_not_end_a_rejoin`, `only_four_leaders_that_have_proposed_since_their_reports_give_a_bound`.
- **Cost.** None measured. It needs no new block version.
