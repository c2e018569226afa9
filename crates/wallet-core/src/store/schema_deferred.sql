-- Rule RECORD-6: the checkpoints that a waiting light wallet has received after its cursor, and has not verified.
CREATE TABLE deferred_checkpoints (
    sequence INTEGER PRIMARY KEY,
    -- The digest of the checkpoint's height and trees.
    digest BLOB NOT NULL,
    checkpoint BLOB NOT NULL,
    -- The groups that its trees have completed since the previous row, or since the cursor.
    complete_groups BLOB NOT NULL
);
