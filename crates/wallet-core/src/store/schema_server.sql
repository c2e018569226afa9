-- Where each named reader of the feed continues. A backup has it, so a restored wallet skips no event.
CREATE TABLE feed_positions (
    name TEXT PRIMARY KEY,
    cursor INTEGER NOT NULL,
    request_id BLOB
) STRICT, WITHOUT ROWID;

-- The commitments of the outputs that this directory has recently made without a submission guard.
CREATE TABLE unguarded_payments (
    commitment BLOB PRIMARY KEY,
    timestamp_ms INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX unguarded_payments_by_time ON unguarded_payments (timestamp_ms);

-- The outputs with which the wallet has paid one of its own addresses. They are no sales.
CREATE TABLE self_payments (commitment BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
