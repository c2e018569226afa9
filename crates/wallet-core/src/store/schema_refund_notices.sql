-- The sales of a till whose refund notice it looks for (rule TILL-8). `key` is the lookup key in a till
-- that scans, and the tag key in one that reads by tags.
CREATE TABLE refund_notice_keys (
    key BLOB PRIMARY KEY,
    receipt BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- The sales of a till whose refund notice it has found.
CREATE TABLE refund_notices (receipt BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- `store/derived_rows.rs` writes them again, with those that a process of release 0.3.0 has omitted.
DELETE FROM book_entries;
