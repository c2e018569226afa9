-- Version 3 marks a light wallet's transactions whose search is in the backlog (rule LIGHT-5).
ALTER TABLE reservations ADD COLUMN is_unresolved INTEGER NOT NULL DEFAULT 0;
