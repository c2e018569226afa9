//! What a proposal must satisfy before anyone writes, approves or applies it. None of it needs a node.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use shardnote_command::files::read_toml;
use shardnote_protocol::{
    certificate::HeaderProof, chain::ChainId, committee_tracker::CommitteeTracker,
    key_change::ChangeKind, network::Network, peer_address::PeerAddress,
};

use super::proposal::Proposal;

/// Checks all that `apply` needs except the approvals, which cannot be revoked.
pub(super) fn check_terms(proposal: &Proposal, network: &Network) -> Result<()> {
    proposal.peer_address.parse::<PeerAddress>()?;
    shardnote_api::check_url(&proposal.api_url).context("api_url is unusable")?;
    let change = &proposal.change;
    let seats = network.get_seats(change.chain)?;
    seats.check_change(change)?;
    for chain in (network.genesis.list_chains()).filter(|chain| *chain != change.chain) {
        ensure!(
            !(network.get_seats(chain)?.members).contains(&change.public_key),
            "SEAT-2: public_key={:?} already has a seat on chain={chain}",
            change.public_key
        );
    }
    // With a lower height, rule SEAT-5 would make verifiers refuse real blocks.
    if let ChangeKind::Current {
        previous_change_height: Some(height),
    } = change.kind
    {
        let check_proof = || {
            let proof = proposal.decode_previous_change_proof()?;
            verify_change_proof(&proof, network, change.chain)?;
            let proof_height = proof.header.height;
            ensure!(proof_height == height, "it has height={proof_height}");
            Ok(())
        };
        check_proof().with_context(|| {
            format!("previous_change_proof does not prove previous_change_height={height}")
        })?;
    }
    let (mut network, old_key) = (
        network.clone(),
        seats.members[usize::from(change.member_index)],
    );
    proposal.replace_endpoint(&mut network, old_key, old_key);
    Network::from_toml(&network.to_toml())?;
    Ok(())
}

/// Checks that the votes for the header of `proof` name the last change of `chain` in `network`.
pub(super) fn verify_change_proof(
    proof: &HeaderProof,
    network: &Network,
    chain: ChainId,
) -> Result<()> {
    let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
    let certificate = &proof.certificate;
    ensure!(
        proof.descendants.is_empty()
            && certificate.format() == 3
            && certificate.last_change == committees.get_last_change(chain),
        "its votes do not name the last key change of chain={chain} in this network file"
    );
    proof.verify(&committees, chain)?;
    Ok(())
}

/// A new proposal may replace only one that has no approval or is applied.
pub(super) fn check_replaceable(path: &Path, network: &Network) -> Result<()> {
    let is_replaceable = |Proposal { change, .. }| {
        let is_applied = |other| change.has_same_terms(other);
        change.approvals.is_empty() || network.key_changes.iter().any(is_applied)
    };
    ensure!(
        !path.exists() || read_toml(path).is_ok_and(is_replaceable),
        "{path:?} exists, and is no proposal or has approvals and is not applied; choose another path"
    );
    Ok(())
}
