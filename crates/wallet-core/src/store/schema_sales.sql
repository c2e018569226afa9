-- The first 16 digits of an incoming payment's id, which are those of its receipt number.
CREATE INDEX payments_by_receipt ON payments (substr(payment, 2, 16)) WHERE id IS NULL;

-- The request that refunds each incoming payment with a return address (rule RETURN-2).
CREATE TABLE return_requests (
    commitment BLOB PRIMARY KEY,
    request BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- The return address of each saved payment of this wallet that has one.
CREATE TABLE purchases (
    diversifier BLOB PRIMARY KEY,
    receipt BLOB NOT NULL,
    tag_key BLOB NOT NULL,
    save_time_ms INTEGER NOT NULL
) STRICT, WITHOUT ROWID;
CREATE INDEX purchases_by_time ON purchases (save_time_ms);

-- The id that the order reference of an incoming payment proves (rule TILL-7).
CREATE TABLE sale_orders (
    commitment BLOB PRIMARY KEY,
    id BLOB NOT NULL
) STRICT, WITHOUT ROWID;

-- When a cashier has confirmed each sale in this directory.
CREATE TABLE confirmed_sales (
    receipt BLOB PRIMARY KEY,
    timestamp_ms INTEGER NOT NULL
) STRICT, WITHOUT ROWID;

-- The requests that this directory has cancelled.
CREATE TABLE cancelled_requests (id BLOB PRIMARY KEY) STRICT, WITHOUT ROWID;

-- What each entry of `payments` adds to the books. `store/books.rs` describes the columns.
CREATE TABLE book_entries (
    sequence INTEGER PRIMARY KEY REFERENCES payments ON DELETE CASCADE,
    timestamp_ms INTEGER NOT NULL,
    till_index INTEGER,
    category INTEGER NOT NULL,
    amount INTEGER NOT NULL,
    fee INTEGER NOT NULL
) STRICT;
CREATE INDEX book_entries_by_time ON book_entries (timestamp_ms, till_index, category, amount, fee);
