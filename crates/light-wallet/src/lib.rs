//! The light wallet, which finds its payments by private queries instead of scanning. It has no
//! I/O, clock or threads, and builds for wasm32. `docs/light-wallet.md` describes the design.
//!
//! | Modules | Job |
//! |---|---|
//! | `keys`, `head`, `search`, `rounds`, `funding`, `till` | The rules, as pure functions |
//! | `state`, `apply`, `issue`, `plan`, `payers`, `credit` | The rules over the store, within one transaction |
//! | `operators`, `checkpoint` | Failover, timers and verified checkpoints |
//! | `tables`, `tail_lookup`, `blocks`, `tail`, `epochs` | The sources of hits: queries, the tail and a scan |
//! | `sync`, `head_probe`, `recent_spends`, `wait`, `follow` | A complete sync, two checks for a move, a wait for income, and an own payment |
//! | `claims` | Claim codes, each of which is a one-time light wallet |

mod apply;
mod backend;
mod background_sync;
mod blocks;
mod checkpoint;
pub mod claims;
mod credit;
mod disclosure;
mod epochs;
mod follow;
mod funding;
mod head;
mod head_probe;
mod hit;
mod issue;
mod keys;
mod operators;
mod payers;
mod payroll;
mod plan;
mod recent_spends;
mod recovery;
mod rounds;
mod search;
mod state;
#[cfg(feature = "storeless")]
pub mod storeless;
mod sync;
mod tables;
mod tail;
mod tail_lookup;
mod till;
mod wait;

pub use self::{
    backend::LightBackend,
    disclosure::verify_request_tag,
    issue::issue_default_request,
    operators::check_operator_count,
    payers::{Payer, PayerDirectory, select_name_inputs},
    state::{ReadMethod, initialize_store},
};
