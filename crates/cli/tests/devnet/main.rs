//! End-to-end tests: real processes, sockets, disks and proofs.

mod demo;
mod lifecycle;
mod payments;
mod support;
