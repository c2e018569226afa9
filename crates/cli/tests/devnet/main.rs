//! End-to-end tests: real processes, sockets, disks and proofs.

mod audit;
mod backup;
mod committee;
mod control_total;
mod demo;
mod disks;
mod exports;
mod fixtures;
mod genesis;
mod growth;
mod guides;
mod integration;
mod lifecycle;
mod light;
mod operations;
mod payments;
mod recovery;
mod roles;
mod root_outage;
mod setup;
mod shop_guide;
mod streams;
mod support;
mod tills;
mod timing;
mod wages;
