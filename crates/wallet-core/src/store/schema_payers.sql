-- The names of a light wallet's regular payers (rule HEAD-8).
CREATE TABLE light_payer_names (
    payer_id BLOB PRIMARY KEY,
    name BLOB NOT NULL,
    -- Whether an applied head holds the name.
    is_saved INTEGER NOT NULL
) STRICT;
