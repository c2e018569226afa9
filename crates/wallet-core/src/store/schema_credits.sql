-- The request that an untagged note pays, which the transaction that merges it records (rule LIGHT-7).
ALTER TABLE light_untagged_notes ADD COLUMN credit BLOB;
