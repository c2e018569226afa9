//! Committees of production nodes on the deterministic runtime. All times are simulated.

mod consensus;
mod history;
mod key_change;
mod log;
mod mock_gateway;
mod pruning;
mod recovery;
mod root_clock;
mod safety;
mod slow_sources;
mod stalls;
mod start;
mod state;
mod status;
mod support;
