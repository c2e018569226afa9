//! Committees of production nodes on the deterministic runtime. All times are simulated.

mod consensus;
mod history;
mod key_change;
mod log;
mod pruning;
mod recovery;
mod resume;
mod root_clock;
mod safety;
mod slow_sources;
mod stalls;
mod state;
mod status;
mod support;
