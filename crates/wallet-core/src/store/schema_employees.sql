-- The employees that the files in this directory have named. Equal wages share a row, which lists
-- them in the order of the file.
CREATE TABLE wage_employees (
    id BLOB NOT NULL,
    wage_digest BLOB NOT NULL,
    employees BLOB NOT NULL,
    PRIMARY KEY (id, wage_digest)
) STRICT, WITHOUT ROWID;

-- The addresses that those files have listed for each folded name and number, whether paid or not.
CREATE TABLE employee_addresses (
    identifier TEXT NOT NULL,
    address BLOB NOT NULL,
    PRIMARY KEY (identifier, address)
) STRICT, WITHOUT ROWID;
