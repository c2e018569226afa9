-- The save time of the batch of each incoming private payment (rule REQ-4).
CREATE TABLE income_save_times (
    commitment BLOB PRIMARY KEY,
    save_time_ms INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
