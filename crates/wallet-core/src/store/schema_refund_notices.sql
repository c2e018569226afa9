-- The sales of a till whose refund notice it looks for (rule TILL-8). `key` is the lookup key in a till
-- that scans, and the tag key in one that reads by tags.
CREATE TABLE refund_notice_keys (
    key BLOB PRIMARY KEY,
    receipt BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- The sales of a till whose refund notice it has found.
CREATE TABLE refund_notices (receipt BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- At most one row. A till that scans can lack the refunds in the blocks up to this time, at which this release has first opened it.
CREATE TABLE unsearched_notice_blocks (last_timestamp_ms INTEGER NOT NULL) STRICT;

-- `store/derived_rows.rs` writes them again, with those that a process of release 0.3.0 has omitted.
DELETE FROM book_entries;
