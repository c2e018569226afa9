//! Reads the files that earlier releases wrote.

pub(crate) mod vote_files;
