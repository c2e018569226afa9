-- The claim codes whose first head the ledger has spent (rule CLAIM-3).
CREATE TABLE claim_spends (
    diversifier BLOB PRIMARY KEY,
    spend BLOB NOT NULL,
    -- Set until the root has decided the batch of a spend that does not pay this wallet.
    batch_index INTEGER,
    -- 1 while only the code's own wallet shows whether the spend was refunded.
    may_be_refunded INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX claim_spends_by_batch ON claim_spends (batch_index) WHERE batch_index IS NOT NULL;
