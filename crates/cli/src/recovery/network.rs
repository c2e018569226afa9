//! `shardnote recovery network`: every step for a stopped root and all other stopped chains.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, Result, bail};
use clap::Args;
use futures::future::{join_all, try_join_all};
use serde_json::json;
use shardnote_api::{key_file::read_key_file, recovery::Proposal};
use shardnote_command::{
    files::{create_directory, create_file, read_network},
    output::{Report, print_progress},
};
use shardnote_protocol::{
    chain::ChainId,
    committee_tracker::CommitteeTracker,
    encoding::encode,
    network::Network,
    recovery::{SignedRecord, UnknownCause},
    signature::SigningKey,
};
use shardnote_recovery::{Coordinator, RecoveryError};

use super::{
    NetworkEndpoints, convert_record, create_cause_parser, describe_record, read_proposal,
};
use crate::{connection::Connection, current_network::learn_from_nodes};

/// The arguments of `shardnote recovery network`.
#[derive(Args)]
pub struct NetworkRecovery {
    /// The network file
    #[arg(long = "network", value_name = "FILE")]
    network_file: PathBuf,
    /// The directory of the proposals, which the operators pass on. A missing proposal is written
    #[arg(long = "proposals", value_name = "DIRECTORY")]
    proposal_directory: PathBuf,
    /// The key files of your running nodes
    #[arg(long = "key-file", value_name = "FILE", num_args = 1..)]
    key_files: Vec<PathBuf>,
    /// Accept the loss of the payments that only sources with these causes hold
    #[arg(long, value_name = "CAUSES", value_delimiter = ',', value_parser = create_cause_parser())]
    accept_unknown: Vec<UnknownCause>,
    /// How long to wait for nodes and chains that make no progress
    #[arg(long, value_name = "EPOCHS", default_value_t = 30)]
    timeout_epochs: u32,
    #[command(flatten)]
    connection: Connection,
}

struct Steps<'a> {
    command: &'a NetworkRecovery,
    network: &'a Network,
    coordinator: Coordinator<'a, NetworkEndpoints>,
    keys: BTreeMap<ChainId, Vec<SigningKey>>,
}

impl NetworkRecovery {
    pub(super) async fn run(&self) -> Result<Report> {
        let options = self.connection.build_client_options()?;
        let network = learn_from_nodes(read_network(&self.network_file)?, &options).await?;
        let committees = CommitteeTracker::new(network.genesis.clone(), &network.key_changes);
        let endpoints = NetworkEndpoints::new(&network, &committees, &self.connection)?;
        let steps = Steps {
            command: self,
            network: &network,
            coordinator: Coordinator {
                endpoints: &endpoints,
                committees: &committees,
                max_poll_count: self.timeout_epochs.max(1),
            },
            keys: self.read_keys(&network)?,
        };
        create_directory(&self.proposal_directory)?;
        let (proposals, unsigned_chains) = steps.run_possible_steps().await?;

        let records = proposals.iter().map(|proposal| &proposal.record);
        let names = Vec::from_iter(unsigned_chains.iter().map(ToString::to_string)).join(", ");
        let text = match unsigned_chains.is_empty() {
            true => "The network is running again.".to_owned(),
            false => format!(
                "These chains need more signatures: {names}. Pass {:?} on to the next operator, who runs the same command.",
                self.proposal_directory
            ),
        };
        let json = json!({
            "is_complete": unsigned_chains.is_empty(),
            "unsigned_chains": unsigned_chains,
            "records": Vec::from_iter(records.map(|record| convert_record(record, None))),
        });
        Ok(Report::new(json, text))
    }

    fn read_keys(&self, network: &Network) -> Result<BTreeMap<ChainId, Vec<SigningKey>>> {
        let mut chains = BTreeMap::new();
        for chain in network.genesis.list_chains() {
            chains.extend(
                network
                    .get_seats(chain)?
                    .members
                    .into_iter()
                    .map(|key| (key, chain)),
            );
        }
        let mut keys = BTreeMap::<_, Vec<_>>::new();
        for path in &self.key_files {
            let key = SigningKey::from_seed(&*read_key_file(path)?);
            let chain = (chains.get(&key.public_key()))
                .with_context(|| format!("the key in {path:?} has no seat in the network"))?;
            keys.entry(*chain).or_default().push(key);
        }
        Ok(keys)
    }
}

impl Steps<'_> {
    /// Returns the proposals so far, and the chains that lack signatures. Without any, all chains run.
    async fn run_possible_steps(&self) -> Result<(Vec<Proposal>, Vec<ChainId>)> {
        let other_chains =
            || (self.network.genesis.list_chains()).filter(|&chain| chain != ChainId::Root);
        let Some(root) = self.load_or_propose(ChainId::Root, None).await? else {
            bail!("the root is running; recover each stopped chain with `recovery propose`");
        };
        let mut proposals = vec![root.clone()];
        let mut stopped_records = Vec::new();
        if self.coordinator.is_applied(&root.record).await {
            for path in other_chains()
                .map(|chain| self.get_path(chain))
                .filter(|path| path.exists())
            {
                proposals.push(read_proposal(&path, self.network)?);
            }
        } else {
            let Some(root_record) = self.sign_proposal(&root).await? else {
                return Ok((proposals, vec![ChainId::Root]));
            };
            let propose = |chain| self.load_or_propose(chain, Some(root_record.clone()));
            proposals.extend(
                try_join_all(other_chains().map(propose))
                    .await?
                    .into_iter()
                    .flatten(),
            );
            let signed = try_join_all(
                proposals[1..]
                    .iter()
                    .map(|proposal| self.sign_proposal(proposal)),
            )
            .await?;
            let unsigned =
                (proposals[1..].iter().zip(&signed)).filter(|(_, signed)| signed.is_none());
            let unsigned_chains =
                Vec::from_iter(unsigned.map(|(proposal, _)| proposal.record.chain));
            if !unsigned_chains.is_empty() {
                return Ok((proposals, unsigned_chains));
            }
            stopped_records.extend(signed.into_iter().flatten());
        }
        self.apply_proposal(&root, stopped_records).await?;
        let (zones, shards): (Vec<_>, _) = (proposals[1..].iter())
            .partition(|proposal| matches!(proposal.record.chain, ChainId::Zone(_)));
        for tier in [zones, shards] {
            try_join_all(
                tier.into_iter()
                    .map(|proposal| self.apply_proposal(proposal, Vec::new())),
            )
            .await?;
        }
        // The directory may lack the proposal of a stopped chain.
        let has_proposal = |chain| {
            proposals
                .iter()
                .any(|proposal| proposal.record.chain == chain)
        };
        let running_chains = other_chains().filter(|&chain| !has_proposal(chain));
        try_join_all(running_chains.map(|chain| self.coordinator.wait_for_progress(chain))).await?;
        Ok((proposals, Vec::new()))
    }

    fn get_path(&self, chain: ChainId) -> PathBuf {
        self.command.proposal_directory.join(format!("{chain}.bin"))
    }

    /// Returns `None` if `chain` has no proposal and is running.
    async fn load_or_propose(
        &self,
        chain: ChainId,
        root_record: Option<SignedRecord>,
    ) -> Result<Option<Proposal>> {
        let path = self.get_path(chain);
        if !path.exists() {
            match self.coordinator.propose_record(chain, root_record).await {
                Err(RecoveryError::ChainIsRunning { .. }) => return Ok(None),
                proposal => create_file(&path, &encode(&(self.network.genesis.id(), &proposal?)))?,
            }
        }
        read_proposal(&path, self.network).map(Some)
    }

    /// Signs with the operator's keys. Returns `None` while fewer than 7 seats have signed.
    async fn sign_proposal(&self, proposal: &Proposal) -> Result<Option<SignedRecord>> {
        let (chain, causes) = (proposal.record.chain, &self.command.accept_unknown);
        let base_timestamp_ms = self.coordinator.find_base_timestamp_ms(proposal).await;
        print_progress(&describe_record(&proposal.record, base_timestamp_ms));
        let keys = self.keys.get(&chain).into_iter().flatten();
        let results =
            join_all(keys.map(|key| self.coordinator.sign_record(proposal, key, causes))).await;
        let signed = self
            .coordinator
            .collect_approvals(&proposal.record)
            .await
            .ok();
        match results.into_iter().find_map(Result::err) {
            Some(error) if signed.is_some() => print_progress(&format!("warning: {error}")),
            Some(error @ RecoveryError::UnknownSources { .. }) => {
                bail!("{error} with --accept-unknown")
            }
            Some(error) => bail!("cannot sign the record of chain={chain}: {error}"),
            None => {}
        }
        Ok(signed)
    }

    async fn apply_proposal(
        &self,
        proposal: &Proposal,
        stopped_records: Vec<SignedRecord>,
    ) -> Result<()> {
        let chain = proposal.record.chain;
        let height = (self
            .coordinator
            .apply_record(proposal, stopped_records)
            .await)
            .with_context(|| format!("cannot apply the record of chain={chain}"))?;
        print_progress(&format!("{chain} is running again, at height {height}."));
        Ok(())
    }
}
