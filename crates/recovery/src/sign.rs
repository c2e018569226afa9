//! One operator's decision to sign a proposal.

use std::collections::BTreeSet;

use shardnote_api::recovery::{Proposal, RecoveryRequest, RecoveryResponse, encode_authorization};
use shardnote_protocol::{
    recovery::{RecordSummary, Source, UnknownCause},
    signature::SigningKey,
};

use crate::{Coordinator, Endpoints, RecoveryError};

impl<E: Endpoints> Coordinator<'_, E> {
    /// Makes the node of `key` stop voting and sign `proposal`, and returns that node.
    ///
    /// The proposer is not trusted, so this reads all sources again. It fails if one has a later block or
    /// shows other records to inherit, or if one is unknown, now or in the proposal, for a cause outside `accepted_causes`.
    pub async fn sign_record(
        &self,
        proposal: &Proposal,
        key: &SigningKey,
        accepted_causes: &[UnknownCause],
    ) -> Result<Source, RecoveryError> {
        let (record, chain) = (&proposal.record, proposal.record.chain);
        let seats = (self.committees.get_newest_seats(chain))
            .map_err(|_| RecoveryError::UnknownChain { chain })?;
        let index = seats
            .members
            .iter()
            .position(|member| *member == key.public_key());
        let index = index.ok_or(RecoveryError::NoSeat { chain })? as u8;
        let current = (self
            .propose_record(chain, proposal.root_record.clone())
            .await?)
            .record;
        if current.base_view() > record.base_view() {
            let (height, base_height) = (current.base_height, record.base_height);
            return Err(RecoveryError::LaterBlock {
                height,
                base_height,
            });
        }
        let is_omitted = |found: &&RecordSummary| !record.inherited_records.contains(found);
        let is_unproven = |listed: &&RecordSummary| !current.inherited_records.contains(listed);
        if let Some(other) = (current.inherited_records.iter().find(is_omitted))
            .or_else(|| record.inherited_records.iter().find(is_unproven))
        {
            let applied_chain = other.chain;
            return Err(RecoveryError::OtherInheritance { applied_chain });
        }
        let sources = record
            .unknown_sources
            .iter()
            .chain(&current.unknown_sources);
        let sources =
            BTreeSet::from_iter(sources.filter(|(_, cause)| !accepted_causes.contains(cause)));
        if !sources.is_empty() {
            let sources = sources.into_iter().copied().collect();
            return Err(RecoveryError::UnknownSources { sources });
        }
        let node = Source::Node { chain, index };
        let refuse = |cause| RecoveryError::Refused { node, cause };
        let response = self
            .call_node(chain, index, RecoveryRequest::GetStatus)
            .await;
        let RecoveryResponse::Status(status) = response.map_err(refuse)? else {
            return Err(refuse("it answers with no status".to_owned()));
        };
        let (namespace, message) =
            encode_authorization(self.committees.genesis().id(), record, status.nonce);
        let request =
            RecoveryRequest::SignRecord(Box::new(proposal.clone()), key.sign(&namespace, &message));
        self.call_node(chain, index, request)
            .await
            .map_err(refuse)?;
        Ok(node)
    }
}
