# The cost of a member payment in the wallet

## The check for a move

A light wallet must not issue a request after another device has moved it. A complete sync showed that, at a cost that grew with the
shard's unminted traffic. A move looks like any transaction, so whoever looks for it privately must cover every output since the last look.

| Option | Verdict |
|---|---|
| Ask the gateway whether the head's nullifier is spent | Rejected, although it is the only constant cost. It links each invoice to the wallet's next transaction, from any device and address |
| The moving device leaves a notice at the gateways | Rejected. It shows the move, and gateways would store what anyone sends |
| Show the invoice first, and sync beside the wait | Rejected. The invoice is the wrong answer |
| Look up only the tag of the next head | Chosen. One slot for each day, instead of 256 lookups for each day and 16 note rows |

## The second slot

The wait of a new invoice had a second slot for a payer whose counter is 1, because it has paid another device's invoice with the same tag
key on that day. That doubled the passes and the records of every wait.

| Option | Verdict |
|---|---|
| One selection for both keys | Impossible. The answer for an absent key is pseudorandom, so it would mask the other record |
| The payer starts each invoice at counter 0 | Rejected. Its two payments become publicly linkable, and earlier releases still use counter 1 |
| A second slot only in a wallet with several devices | Impossible. A copied database is unknown to both copies |
| A random index for each invoice | Rejected. It only makes the case rarer, and each payment would use up 16 indexes |
| A second slot only if no sync follows | Chosen. `request --wait` keeps it. The web wallet keeps showing a wait, and its sync finds that payment within 30 epochs |
