# The signers of an unneeded record never voted again

- **Found by** a model that read 0.4.0.
- **Symptom.** If 1 to 3 nodes had signed a record and the chain then resumed without it, they stayed stopped, and `propose` refused the running chain.
- **Cause.** Only a block of the record's first view or a later one ended a signer's stop.
- **Fix.** A signer that has not voted for the record's block counts its log as lost once the chain has passed a start bound from 7 other witnesses, and then rejoins by rule LOG-6. At least 4 correct nodes have then voted after the base, so the record can get no quorum. The signer also drops its promise, so it can never vote on both branches.
- **Test.** `signers_vote_again_after_the_chain_has_resumed_without_their_record`.
- **Cost.** None.
