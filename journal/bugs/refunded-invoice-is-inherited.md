# A successor refused an invoice whose payment had been refunded

- **Finder.** A model that tested 0.4.0.
- **Symptom.** Neither wallet could pay the invoice after the move.
- **Cause.** The first hand-over preceded the sync, took a saved payment for a paid one, and no digest was ever removed.
- **Fix.** The digests of a pending or saved payment are undecided, and a hand-over after a fence releases them (MOVE-4).
- **Test.** `successor_pays_an_invoice_that_was_refunded_before_the_old_wallet_synced`.
- **Cost.** A new table and a new kind of record. A digest that 0.4.0 has saved stays.
