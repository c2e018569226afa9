-- The tables of a light wallet. A scan wallet leaves them empty.

-- The checkpoint of the last complete sync. It is NULL in a scan wallet, which has read everything
-- up to its cursor.
ALTER TABLE sync_state ADD COLUMN synced_block BLOB;

-- One row: the head, and the position of the next sync.
CREATE TABLE light_state (
    state BLOB NOT NULL
) STRICT;

-- For each day and tag key, the counter after the highest one with a hit or an applied head.
CREATE TABLE light_hit_counts (
    day INTEGER NOT NULL,
    key_id BLOB NOT NULL,
    hit_count INTEGER NOT NULL,
    PRIMARY KEY (day, key_id)
) STRICT, WITHOUT ROWID;

-- The request indexes whose counter 0 has a minted hit, with the earliest day of such a tag.
CREATE TABLE light_used_indexes (
    series BLOB NOT NULL,
    request_index INTEGER NOT NULL,
    day INTEGER NOT NULL,
    PRIMARY KEY (series, request_index)
) STRICT, WITHOUT ROWID;

-- For each series, the index after the one that this device issued last.
CREATE TABLE light_next_indexes (
    series BLOB PRIMARY KEY,
    request_index INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The tag key of each request that this device has issued.
CREATE TABLE light_request_keys (
    sequence INTEGER PRIMARY KEY,
    address BLOB NOT NULL UNIQUE,
    key_id BLOB NOT NULL,
    expires_at_ms INTEGER
) STRICT;
CREATE INDEX light_request_keys_by_key ON light_request_keys (key_id);
CREATE INDEX light_request_keys_by_expiry ON light_request_keys (expires_at_ms);

-- The nullifier of every note that the wallet has ever applied, so that none counts twice.
CREATE TABLE light_applied_notes (
    prefix BLOB PRIMARY KEY,
    nullifier BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- The notes that a head lists and the wallet has not found, with the history entry of their value.
CREATE TABLE light_unknown_inputs (
    prefix BLOB PRIMARY KEY,
    payment_sequence INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The applied heads whose batch the home shard had not minted when the wallet last looked.
CREATE TABLE light_undecided_heads (
    commitment BLOB PRIMARY KEY,
    height INTEGER NOT NULL,
    tag_id BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- The stored notes that only trial decryption has found. They are not applied, so the head that
-- spends one has the same unknown input on every device.
CREATE TABLE light_untagged_notes (
    prefix BLOB PRIMARY KEY,
    nullifier BLOB NOT NULL
) STRICT, WITHOUT ROWID;
