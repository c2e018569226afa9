//! End-to-end tests: real processes, sockets, disks and proofs.

mod committee;
mod demo;
mod fixtures;
mod genesis;
mod guides;
mod lifecycle;
mod operations;
mod payments;
mod support;
mod wages;
