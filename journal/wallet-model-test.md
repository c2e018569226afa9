# One model test for both kinds of wallet

**Problem.** The model of orders ran only scan wallets, with current gateways, right clocks and no cancellation. The wrong answers that
stayed open came from combinations that it lacked.

**Choice.** `light_wallet model` runs real wallets of either kind on the light wallets' ledger in memory, in simulated time. Its oracle
opens the saved outputs with the payees' keys, so it shares no status logic with the wallet. It replaces the model of orders. The model of
wages stays, because it checks exact states of lanes and barriers, and this test checks only that no answer is wrong.

| Planted bug | Violation in the 2 default seeds | Kinds that fail |
|---|---|---|
| `revocable-cancellation` | An id is cancelled and paid | Both |
| `last-file-wins` | An old file replaces a revision without an amendment | One |
| `sync-without-fence` | A paid order is called unknown | Both |
| `expiry-by-date` | An invoice is called unpaid, and is paid later | Both |

Before payers checked the ledger expiry, the test failed in its first run with the last of these violations.

**What failed.**

- The first version took 100 and 158 s on a busy machine. Most of a profile was Ed25519, because the mock gateways signed every reply.
  With cached certificates and verdicts, and 80 steps instead of 144, it takes 9 and 16 s.
- With 3 purchases for each round, most commands repeated a finished id, and no seed refunded one. Steps now add purchases and orders.
- In further seeds, 2 runs listed a refunded wage as unpaid although its amount was paid. That is the documented limit of a copy
  without an amendment's file: it lists the wage at a replaced address. The check now skips workers whose address was corrected.
