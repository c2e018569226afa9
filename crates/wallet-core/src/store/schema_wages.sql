-- The worker that a payroll's file named beside each wage, which identifies a corrected row.
CREATE TABLE wage_persons (
    id BLOB NOT NULL,
    wage_digest BLOB NOT NULL,
    person BLOB NOT NULL,
    PRIMARY KEY (id, wage_digest)
) STRICT, WITHOUT ROWID;

-- The block that holds the opening of each payroll's lanes (rule LOCK-2).
CREATE TABLE payroll_openings (id BLOB PRIMARY KEY, height INTEGER NOT NULL) STRICT, WITHOUT ROWID;
