-- A BLOB holds a value in the protocol's versioned encoding.

CREATE TABLE wallet (
    identity BLOB NOT NULL
) STRICT;

-- One row: the newest scanned block, and the newest certified status of all shards.
CREATE TABLE sync_state (
    cursor BLOB NOT NULL,
    shard_statuses BLOB
) STRICT;

-- The unspent notes.
CREATE TABLE notes (
    nullifier BLOB PRIMARY KEY,
    value INTEGER NOT NULL,
    tree INTEGER NOT NULL,
    position INTEGER NOT NULL,
    note BLOB NOT NULL
) STRICT;
CREATE INDEX notes_by_position ON notes (tree, position);
CREATE INDEX notes_by_value ON notes (value, nullifier);

-- The complete groups on the paths of the unspent notes.
CREATE TABLE tree_groups (
    tree INTEGER NOT NULL,
    group_id BLOB NOT NULL,
    nodes BLOB NOT NULL,
    PRIMARY KEY (tree, group_id)
) STRICT, WITHOUT ROWID;

-- Transactions that are being proved, or are proved and not yet saved.
CREATE TABLE reservations (
    reservation_id INTEGER PRIMARY KEY,
    anchor_timestamp_ms INTEGER NOT NULL,
    -- The value of the notes that the transaction gives back.
    change_total INTEGER NOT NULL,
    -- Both are NULL until the transaction is proved.
    transaction_id BLOB UNIQUE,
    proven_transaction BLOB
) STRICT;

-- The notes, payment parts and clear nonce that each reservation holds exclusively.
CREATE TABLE locks (
    resource BLOB PRIMARY KEY,
    reservation_id INTEGER NOT NULL REFERENCES reservations ON DELETE CASCADE
) STRICT, WITHOUT ROWID;
CREATE INDEX locks_by_reservation ON locks (reservation_id);

-- The history. `id`, `part_index`, `status` and `address` repeat fields of `payment`.
CREATE TABLE payments (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    -- NULL for an incoming payment, whose id is not an idempotency key.
    id BLOB,
    part_index INTEGER NOT NULL,
    status TEXT NOT NULL,
    payment BLOB NOT NULL,
    -- Set while the payment is pending.
    reservation_id INTEGER,
    -- Set for an outgoing private payment until the root has decided its batch.
    batch_index INTEGER,
    -- The note that the wallet gets if that decision is a refund.
    refund_note BLOB,
    -- NULL unless the payment is private.
    address BLOB
) STRICT;
CREATE INDEX payments_by_address ON payments (address) WHERE address IS NOT NULL;
CREATE INDEX payments_by_id ON payments (id, part_index) WHERE id IS NOT NULL;
CREATE INDEX payments_by_status ON payments (status);
CREATE INDEX payments_by_reservation ON payments (reservation_id) WHERE reservation_id IS NOT NULL;
CREATE INDEX payments_by_batch ON payments (batch_index) WHERE batch_index IS NOT NULL;

-- The payment requests that the wallet has issued. Each has its own address.
CREATE TABLE requests (
    sequence INTEGER PRIMARY KEY,
    id BLOB NOT NULL UNIQUE,
    address BLOB NOT NULL UNIQUE,
    uri BLOB NOT NULL
) STRICT;

-- The tags of the saved outputs that the wallet has paid or been paid with.
CREATE TABLE ledger_tags (
    tag BLOB PRIMARY KEY
) STRICT, WITHOUT ROWID;
