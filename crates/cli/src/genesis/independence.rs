//! The limit on the seats of one committee that can fail together.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use shardnote_command::output::print_progress;
use shardnote_protocol::genesis::MAX_FAULTY_COUNT;

use super::Descriptor;

/// Fails if an operator, a host or a site holds more than 3 seats of one committee of `descriptors`.
pub(crate) fn check_independence(descriptors: &[Descriptor]) -> Result<()> {
    let mut seat_counts = BTreeMap::<_, usize>::new();
    for descriptor in descriptors {
        let site = descriptor.site.as_ref().map(|site| ("site", site));
        let owners = [
            ("operator", &descriptor.operator),
            ("host", &descriptor.host),
        ];
        for (kind, name) in owners.into_iter().chain(site) {
            *seat_counts
                .entry((descriptor.chain, kind, fold_name(name)))
                .or_default() += 1;
        }
    }
    for ((chain, kind, name), seat_count) in seat_counts {
        ensure!(
            seat_count <= MAX_FAULTY_COUNT,
            "{kind}={name:?} holds {seat_count} seats of chain={chain}, and more than {MAX_FAULTY_COUNT} can stop or fork it; pass --test-network if it holds no real money"
        );
    }
    let unplaced_count = descriptors
        .iter()
        .filter(|descriptor| descriptor.site.is_none())
        .count();
    if unplaced_count > 0 {
        print_progress(&format!(
            "warning: {unplaced_count} descriptors name no site, so the limit of {MAX_FAULTY_COUNT} seats at one site is not checked for them; see `genesis init-node --site`"
        ));
    }
    Ok(())
}

/// Letter case, surrounding space and a final dot do not make another operator, host or site.
pub(crate) fn fold_name(name: &str) -> String {
    name.trim().trim_end_matches('.').to_lowercase()
}
