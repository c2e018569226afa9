-- The tills that saved transactions of this shop have added (rule TILL-4).
CREATE TABLE tills (
    till_index INTEGER PRIMARY KEY,
    till BLOB NOT NULL
) STRICT;

-- In a till: whether a block has retired it.
ALTER TABLE sync_state ADD COLUMN is_retired INTEGER NOT NULL DEFAULT 0;

-- The wallet has received every payment to it that any shard saved before this time (rule REQ-2).
ALTER TABLE sync_state ADD COLUMN final_timestamp_ms INTEGER NOT NULL DEFAULT 0;

-- The highest history cursor that an earlier release can have issued. Those have no checksum.
ALTER TABLE sync_state ADD COLUMN last_plain_cursor INTEGER NOT NULL DEFAULT 0;
UPDATE sync_state SET last_plain_cursor = (SELECT COALESCE(MAX(sequence), 0) FROM payments);

-- The lifetime that the request's creator asked for. NULL if an earlier release stored the request.
ALTER TABLE requests ADD COLUMN lifetime BLOB;
