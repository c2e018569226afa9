-- Bytes 10 to 13 of the diversifier, which derive from a request's id (rule REQ-1).
CREATE INDEX requests_by_order ON requests (substr(address, 13, 4));
CREATE INDEX requests_without_lifetime ON requests (sequence) WHERE lifetime IS NULL;

-- The clear transfers that a call in this directory has built and not made (rule LOCK-8), each with
-- the transfer that the call built next, if any.
CREATE TABLE replaced_transfers (
    id BLOB PRIMARY KEY,
    next_id BLOB
) STRICT, WITHOUT ROWID;

-- The amount that this directory last computed as the whole balance for each payment id.
CREATE TABLE whole_balance_payments (
    id BLOB PRIMARY KEY,
    amount INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- Up to this sequence number, an earlier release can have issued cursors of the whole history whose
-- checksum covers only the incoming payments.
ALTER TABLE sync_state ADD COLUMN last_incoming_cursor INTEGER NOT NULL DEFAULT 0;
UPDATE sync_state SET last_incoming_cursor =
    (SELECT COALESCE(MAX(seq), 0) FROM sqlite_sequence WHERE name = 'payments');

-- The time of the first sync after the upgrade from release 0.2.0 (rule LOCK-7). It is NULL until
-- that sync, and 0 in a directory that needed no upgrade.
ALTER TABLE sync_state ADD COLUMN upgraded_at_ms INTEGER DEFAULT 0;
UPDATE sync_state SET upgraded_at_ms = NULL;

-- The payments whose result a call in this directory has delivered. An earlier release recorded
-- none, so any of its payments may be interrupted.
CREATE TABLE delivered_payments (
    id BLOB PRIMARY KEY
) STRICT, WITHOUT ROWID;
