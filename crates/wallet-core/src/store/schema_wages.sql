-- The worker that a payroll's file named beside each wage, which identifies a corrected row.
CREATE TABLE wage_persons (
    id BLOB NOT NULL,
    wage_digest BLOB NOT NULL,
    person BLOB NOT NULL,
    PRIMARY KEY (id, wage_digest)
) STRICT, WITHOUT ROWID;

-- The height of each payroll's first run in this directory, or else of its opening (rule LOCK-2).
CREATE TABLE payroll_openings (id BLOB PRIMARY KEY, height INTEGER NOT NULL) STRICT, WITHOUT ROWID;

-- The commitment of each wage that this directory has built. Any other wage shows another copy's run.
CREATE TABLE local_wages (commitment BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;
