//! The mempool and the delivery between chains, on production nodes in simulated time.

mod delivery;
mod mempool;
mod network;
