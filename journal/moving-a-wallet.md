# Moving a wallet to another shard or mnemonic

**Problem.** A commitment fixes its shard and its owner, so a move is a payment to another wallet. Locks and heads of two wallets never
conflict, so each could pay the same id. After a theft, the old wallet's ledger records are also the thief's to write.

| Question | Options | Chosen |
|---|---|---|
| Resuming | A stored state machine; one payment under a reserved id; compare both wallets and do what is missing | Compare. "Pay everything" is idempotent, so the same call resumes and forwards. A thief could cancel a reserved id, so each id is random behind a keyed prefix |
| Where forwarded money goes | The address of the move on the ledger; a local record | Local. With the first, a thief's move would make the owner's restored copy forward every wage to the thief |
| Not losing new words | Print them, then move; store them encrypted; require them as input | Input. A kill after printing, or a script that drops stdout, then moves nothing. The keystore is unchanged |
| Words of a move to another shard | New ones; derived from the old keys | Derived, so the paper backup stays valid. A mnemonic holds its first day, so the move's id records that day |
| Old ids after a restore of the new wallet | Forget them; the old seed in two memos; a Bloom filter; 8-byte digests in the new wallet's own outputs | Digests, 120 for a fee. The seed would make each host restore a chain of wallets, and a filter refuses unused ids |
| Paid order ids, which a tester had paid twice | Digests of the stored requests' ids; digests of the order tags, with the old diversifier key | Tags. After a theft the old wallet is a restore, which has no request ids. The key lets the new viewing key derive an old light wallet's tag keys, so only a wallet with a paid order passes it on. Standing addresses get no digest, and a light invoice looks like one with probability 2^-16 |
| Unpaid wages in a move to a new mnemonic | Refuse, as for a shard; list them | List. A refusal would leave the money to the thief for as long as a payee's shard is down |
| Copies that have missed the move | Wait one anchor window, 120 epochs; sync once more after the last note is spent | Sync. Such a copy has only notes from before the move, and a later note comes with the block of the move |

**What the digests left open.** Each of these let both wallets pay an id or an order, or named a paid wage as unpaid.

| Case | Options | Chosen |
|---|---|---|
| A restore of the successor has the money, but not the digests yet | Forward the fees first and the rest after the record; a count of digests in the forwarding memo; a marker in that memo and a closing record | Marker and record. Two steps leave the money to a thief for longer, and a restore could spend the fees. A count is fixed before the last sync, so it misses a concurrent payment. The record costs one fee even if there is no id |
| The old wallet cannot pay the fee that tells its copies | Report success and a warning; block the successor; fail | Fail with `has_moved` false. A blocked successor could pay no invoice until someone paid the old wallet |
| An unpaid order of another copy or a till, which no ledger shows | Derive the successor's order tags from the old key; wait for expiry; refuse every chosen id until the user states otherwise | Refuse, as REQ-3 does. A payer matches orders only within a shard, and a scan wallet's invoices need not expire. That also covers the 2^-16 case. Stored invoices and paid ones of tills now get digests, which hold after the statement too |
| A refunded wage that the successor pays under a new id | Hand the wage over; compare both histories | Compare by address and amount in `move`, and list none elsewhere. A later equal wage also matches, so the result names the payment |

**Cost.** Each payment makes three more indexed reads. The history does not show which payees were invoices, so every payee gets a digest:
an employer of 200,000 workers needs about 1,700 transactions after its money has moved.

## After 0.4.0

Testers showed that a move had its own definition of "paid", waited for other shards, and trusted a memo. These options were compared by
reasoning, and only the chosen ones were built.

| Case | Options | Chosen |
|---|---|---|
| A payment is in transit at the move | Wait for it; keep its digest only in the successor's directory; save it like a paid one; save it as undecided, and release it later | Undecided. Waiting blocked the successor for a whole outage. With a local digest, a restore pays the id twice. An ordinary digest cannot be taken back, because another predecessor may have paid the same id, so each undecided one has its predecessor's tag |
| A viewing key forges the forwarding memo | A signature of the successor; a MAC from its mnemonic | MAC. A signature and the text do not fit 64 bytes, and a third output needs the large shape. Only copies that can pay need the marker |
| A thief interrupts a real move into the stolen wallet | Pass no incomplete predecessor to a new mnemonic; pass it, and let the user close it | Close. The first lets an honest chain of two moves pay an id twice. After the move has ended, the old wallet adds no predecessor |
| Markers that 0.4.0 stored | Keep them until the user closes them; delete them | Delete. Nothing tells a forged one from a real one, and a restore must ignore the old memo anyway |
| The old wallet has no money for a fee | Let the successor pay that fee; fail | Fail, as before. The successor usually has no money either, and would send it to a wallet that a thief may hold |

## The invariant

Once a move has ended, all copies of both wallets together pay each id at most once. Copies share only the ledger, and a payer needs no fence.
So one mechanism carries this in each wallet: a saved transaction shows the move, and then every note or head that an earlier view has is spent.

| Wallet | Shows the move | Spends the earlier views |
|---|---|---|
| The old one | The id of the forwarding payment | That payment, which takes the whole balance |
| A light successor | The record of an incomplete move, or the forwarded money | Each of its records, through the head |
| A scan successor | The forwarded money, or else that record | Its sweeps, which follow |

Each bug of this kind was a path that omitted one of the two, or had them in the other order. Both need a fee, which gives the two open cases:
[neither wallet has one](bugs/move-without-fee-pays-twice.md), and [a light successor lacks one](bugs/light-successor-pays-id-during-move.md) during an
interruption. In both, `move` has not reported success.
