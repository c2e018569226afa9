//! Committees of production nodes on the deterministic runtime. All times are simulated.

mod consensus;
mod key_change;
mod recovery;
mod support;
