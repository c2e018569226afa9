-- Version 3 stores, for a light wallet's transaction whose search is in the backlog, the first leaf
-- of the receipt tree that may hold it (rule LIGHT-5).
ALTER TABLE reservations ADD COLUMN backlog_start INTEGER;
