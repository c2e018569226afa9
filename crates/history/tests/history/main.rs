//! The history of one chain on in-memory files, with production blocks.

mod backfill;
mod damage;
mod journal;
mod migration;
mod pruning;
mod storage;
mod support;
