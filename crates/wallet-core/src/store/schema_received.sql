-- The commitment of every note that a scan has found, spent or not.
CREATE TABLE received_outputs (
    commitment BLOB PRIMARY KEY
) STRICT, WITHOUT ROWID;
