-- The ledger time of the anchor's block. It is NULL for a block from before version 4.
ALTER TABLE reservations ADD COLUMN anchor_ledger_time_ms INTEGER;

-- The ledger time of the synced block replaces it.
ALTER TABLE sync_state DROP COLUMN final_timestamp_ms;
