-- The locks that saved transactions have spent under each payment id (rule LOCK-1).
CREATE TABLE payment_lanes (
    id BLOB PRIMARY KEY,
    lanes BLOB NOT NULL
) STRICT;

-- The wage on each line of the file with which a payroll was last run in this directory.
CREATE TABLE wage_lines (
    id BLOB NOT NULL,
    line_number INTEGER NOT NULL,
    wage_digest BLOB NOT NULL,
    PRIMARY KEY (id, line_number)
) STRICT, WITHOUT ROWID;
