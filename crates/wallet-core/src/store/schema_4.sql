-- Version 4 removes the schedule and the backlog. A wallet that had them becomes a scan wallet.
DROP TABLE retrieval_state;
DROP TABLE sync_points;
ALTER TABLE reservations DROP COLUMN backlog_start;

-- The table now holds the lookup keys of the wallet's own saved outputs (rule TAG-2).
DELETE FROM ledger_tags;

-- The entries of the history that a rescan has not found again yet.
CREATE TABLE rescanned_payments (
    identity BLOB NOT NULL,
    sequence INTEGER PRIMARY KEY REFERENCES payments ON DELETE CASCADE
) STRICT;
CREATE INDEX rescanned_payments_by_identity ON rescanned_payments (identity);
