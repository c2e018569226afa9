-- The digests of the payments that the predecessor `tag` had in transit (rule MOVE-4). `is_undecided`
-- is 0 once it has learned their outcome, and `is_saved_as_undecided` is what the ledger says, if anything.
CREATE TABLE undecided_ids (
    digest BLOB NOT NULL,
    tag BLOB NOT NULL,
    is_undecided INTEGER NOT NULL,
    is_saved_as_undecided INTEGER,
    PRIMARY KEY (digest, tag)
) STRICT, WITHOUT ROWID;

-- Any holder of the viewing key can have created these rows (rule MOVE-5).
DELETE FROM predecessors WHERE NOT is_inherited;

-- The newest block that the directory knew when its move started.
ALTER TABLE successor ADD COLUMN start_height INTEGER;

-- 1 once a move has lacked only the money for its fee. The successor has the ids, and may pay new ones (rule MOVE-3).
ALTER TABLE successor ADD COLUMN awaits_fee INTEGER NOT NULL DEFAULT 0;

-- The ids that this directory had pending at that start, or has paid since.
CREATE TABLE local_payments (id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- The addresses of the newest wages that predecessors have paid to each folded name and number.
CREATE TABLE inherited_employees (
    identifier BLOB NOT NULL,
    address BLOB NOT NULL,
    PRIMARY KEY (identifier, address)
) STRICT, WITHOUT ROWID;
