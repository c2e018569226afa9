# Return addresses and refunds of sales

## Problem

A sale had no return address. A refund was an unrelated `send` to an address from elsewhere, with no limit, and two copies of a shop could
both pay it. The circuit, the ledger and the size of an output had to stay as they were, and so did the 64-byte memo.

## Where 81 bytes go in a full plaintext

An address is a shard, a diversifier (16 bytes), an owner (32) and a transmission key (32). The payee's plaintext had no free byte. It
already held the owner as `refund_owner`, and the batch names the shard. These options were compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The key in the memo | It leaves 32 bytes of text |
| A third output | The payment shape has two, and the next shape has 16 |
| A key that both sides derive from the seed | A scan wallet would need one trial decryption per purchase for every output |
| The same, found by its tag | A scan would have to recover the lookup key of every output |
| The nonce of the tag's signature as a channel | The payee must know the signing key, which a shop that scans does not |
| **The key is the seed** | Chosen |

A seed only has to be secret and fresh, and a transmission key of a fresh diversifier is both. The diversifier used to derive from the seed,
which is now circular, so it derives from the rest of the plaintext. The result is an ordinary address of the payer, and scanning is unchanged.

The cost is that the output is deterministic. Two attempts from one head or lock, with the same payee, amount and memo, have the same
commitment. Under different payment ids, their payer records would have shared a key and a nonce. So that record holds the 16-byte
diversifier in place of the seed, and a 16-byte salt.

## How a light wallet finds a refund

One tag key for all refunds would let a shop link purchases, because it could compute equal lookup keys. So each purchase has its own, and
a wallet must look each one up. That needs an end: 90 days, which at the planned 32 payments a second and 40 million members is 6 lookups
in a query with 48 free ones. The shop's wallet refuses a later refund, so none is lost.

A key that derives from the head's day and counter would be known before any row is fetched. But the shop needs that key, and there is no
room to send it. So a sync that finds another device's purchase reads its payer record, and then sends one more query for each table since
that day, and one for rows. A sync without such a purchase is unchanged.

## Once, and never too much

A refund's id holds its sale's receipt number, so every copy computes the returned total from the history. All refunds of a sale spend one
sequence of locks, like the payments of an order. The copy that loses plans again, and then sees the other refund. No new record was needed.

Without `--id`, the amount identifies the refund. "The rest" as the default amount was rejected, because a repetition would mean another
amount once any copy had refunded a part.

## The order id at head office

A till's address holds only 6 bytes of a hash of the id. Importing each till's list would keep the join that shops complained of, and a
transaction per sale would cost a fee. So the request carries the encrypted id, and the payer copies it into the unused end of the memo. It
needs no authenticator, because the shop derives the address from it. If id and memo exceed 63 bytes, only a lookup by id works.

## The statement

Each entry of the history also has a narrow row with its time, till, category, amount and fee, under one covering index. A statement sums
that index day by day, so it decodes no payment and works in any time zone. Stored daily totals would be faster, but every rescan and status
change would have to correct them. They were not built.

`shardnote-bench statement` wrote 1 million sales and 142,858 sweeps into a wallet, over 365 days and 20 tills, without transactions or
proofs. The commands ran on 4 cores of a 32-core machine with a load average of 230 to 370, so the wall times are mostly waits for a core.
The wallet has the devnet's cheap key derivation; the normal one adds about 0.2 s.

| Command | CPU seconds | Wall seconds |
|---|---|---|
| `statement`, in the benchmark | Not measured | 1.83, 1.79, 2.73 |
| `statement`, again | 0.78, 0.65, 0.72 | 4.45, 2.54, 3.26 |
| `statement` of an empty wallet with the normal key derivation, alternately | 0.27, 0.27, 0.28 | 1.21, 1.35, 0.99 |
| `sales` of one day, 2,740 rows | 0.12 | 0.59 |
| `sales --csv` of one month, 84,932 rows | 1.82 | 7.21 |

## What a trial found

A refunded sale could still be confirmed, a till's statement showed its refunds as zero, and a cancelled invoice that was paid anyway sent
`invoice.paid`. All three are fixed, except that a till cannot learn of a refund.

## The address is a secret

The design above overlooked that a refund's disclosure holds its address, and with it the purchase's seed. These options were compared by
reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Derive the seed from the key and another secret of the plaintext | It has none: `rho` is public, the payee's diversifier is in a printed code, `refund_owner` is in the address, and amount and memo can be guessed |
| Derive it from the key and the shared secret | The shared secret derives from the seed, which OUT-2 checks |
| Put a secret in the authenticator's 16 bytes | Each trial decryption would need a commitment hash, and payees of 0.4.0 would miss the payment |
| Disclose the shared secret in place of the address | The refund's plaintext has the return diversifier, a hash of the purchase's amount and memo. A million guesses open a purchase without a memo |
| Disclose the refund's seed without the address | The ephemeral key then tests the same guesses |
| **Disclose the note** | Chosen. It also covers the addresses that 0.4.0 has issued. It proves the amount, but neither the memo nor that the payee can decrypt it |
