# A light wallet's sweep left two notes

Found by a model that tested light wallets, with 8 notes in a wallet that had never paid.

**Cause.** The sweep fixed its total at the value less one fee. The empty head took one of the 8 inputs, and after a second fee that
total was out of reach.

**Fix.** The total can shrink between rounds. The quote already counted the head, so nothing costs more than was quoted.

**Test.** `sweep_leaves_one_note_within_its_quote`.
