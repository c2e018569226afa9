//! Requests to all nodes of a committee.

use futures::future::join_all;
use shardnote_api::recovery::{RecoveryRequest, RecoveryResponse, SeatStatus};
use shardnote_protocol::{
    certificate::{Certificate, HeaderProof},
    chain::ChainId,
    digest::Digest,
    genesis::{COMMITTEE_SIZE, QUORUM_SIZE},
    recovery::RecoveryRecord,
};

use crate::{Coordinator, Endpoints};

/// By signer index, the status of each node that has answered with a verified head or with none.
pub(crate) struct SeatStatuses(pub Vec<Option<SeatStatus>>);

impl SeatStatuses {
    pub fn list_answers(&self) -> impl Iterator<Item = (u8, &SeatStatus)> {
        ((0..).zip(&self.0)).filter_map(|(index, status)| Some((index, status.as_ref()?)))
    }

    pub fn list_silent_indexes(&self) -> Vec<u8> {
        Vec::from_iter(
            ((0..).zip(&self.0)).filter_map(|(index, status)| status.is_none().then_some(index)),
        )
    }

    /// Returns the newest head if `record` is its last one.
    pub fn find_applied_head(&self, record: &RecoveryRecord) -> Option<&HeaderProof> {
        let head = self.find_newest_head()?;
        (head.header.last_record()?.digest == record.compute_digest()).then_some(head)
    }

    pub fn list_heads(&self) -> impl Iterator<Item = &HeaderProof> {
        (self.list_answers()).filter_map(|(_, status)| status.head.as_ref())
    }

    /// An abandoned branch may be longer than the current one, but never has a higher view.
    pub fn find_newest_head(&self) -> Option<&HeaderProof> {
        self.list_heads()
            .max_by_key(|head| head.header.context.view)
    }
}

pub(crate) fn get_height(status: &SeatStatus) -> u64 {
    status.head.as_ref().map_or(0, |head| head.header.height)
}

impl<E: Endpoints> Coordinator<'_, E> {
    /// Returns the response of the node, or why it has refused or failed.
    pub(crate) async fn call_node(
        &self,
        chain: ChainId,
        index: u8,
        request: RecoveryRequest,
    ) -> Result<RecoveryResponse, String> {
        match self.endpoints.call_node(chain, index, request).await {
            Ok(RecoveryResponse::Refused(cause)) => Err(cause),
            result => result.map_err(|error| error.to_string()),
        }
    }

    /// Returns the results by signer index.
    pub(crate) async fn call_committee(
        &self,
        chain: ChainId,
        request: &RecoveryRequest,
    ) -> Vec<Result<RecoveryResponse, String>> {
        let indexes = 0..COMMITTEE_SIZE as u8;
        join_all(indexes.map(|index| self.call_node(chain, index, request.clone()))).await
    }

    pub(crate) async fn fetch_statuses(&self, chain: ChainId) -> SeatStatuses {
        let results = self
            .call_committee(chain, &RecoveryRequest::GetStatus)
            .await;
        let verify_status = |(index, result): (usize, Result<_, String>)| {
            let Ok(RecoveryResponse::Status(status)) = result else {
                tracing::debug!(%chain, index, error = result.err(), "a node gives no status");
                return None;
            };
            if let Some(Err(error)) =
                (status.head.as_ref()).map(|head| head.verify(self.committees, chain))
            {
                tracing::warn!(%chain, index, %error, "a node's head is not certified");
                return None;
            }
            Some(*status)
        };
        SeatStatuses(results.into_iter().enumerate().map(verify_status).collect())
    }

    /// Joins the valid ones of `votes` for `digest`, each of which is a certificate with one signature.
    /// Fails with the signers of the largest set that agrees.
    pub(crate) fn assemble_certificate<'v>(
        &self,
        chain: ChainId,
        digest: &Digest,
        votes: impl Iterator<Item = (u8, &'v Certificate)>,
    ) -> Result<Certificate, Vec<u8>> {
        let mut certificates: Vec<Certificate> = Vec::new();
        for (index, vote) in votes {
            let [(_, signature)] = vote.signatures[..] else {
                continue;
            };
            let namespace = vote.get_finalize_namespace(self.committees.genesis(), chain);
            let message = vote.encode_message(digest);
            let is_valid = (self.committees.find_signing_seats(chain, vote)).is_ok_and(|seats| {
                seats.members[usize::from(index)].verify(&namespace, &message, &signature)
            });
            let is_same_vote = |other: &&mut Certificate| {
                let signatures = vote.signatures.clone();
                Certificate {
                    signatures,
                    ..Certificate::clone(other)
                } == *vote
            };
            match certificates.iter_mut().find(is_same_vote) {
                _ if !is_valid => {}
                Some(certificate) => certificate.signatures.push((index, signature)),
                None => certificates.push(Certificate {
                    signatures: vec![(index, signature)],
                    ..vote.clone()
                }),
            }
        }
        match (certificates.into_iter()).max_by_key(|certificate| certificate.signatures.len()) {
            Some(certificate) if certificate.signatures.len() >= QUORUM_SIZE => Ok(certificate),
            partial => Err(partial
                .iter()
                .flat_map(Certificate::signer_indexes)
                .collect()),
        }
    }
}
