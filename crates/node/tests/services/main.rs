//! The mempool and the delivery between chains, on production nodes in simulated time.

mod blocks;
mod clocks;
mod delivery;
mod mempool;
mod network;
mod slow_network;
