//! The delivery and recovery messages that a Byzantine node sends instead of its correct ones.

use crate::{
    FinalizedChain,
    delivery::message::{self as delivery, Cursor},
    recovery::{
        message::{self as recovery, Request, Response, Testimony},
        message::{Announcement, KeyChangeMessage},
    },
};
use rand::{
    Rng, RngExt,
    seq::{IndexedMutRandom, IndexedRandom, SliceRandom},
};
use shardnote_history::SEGMENT_LIMIT;
use shardnote_protocol::{
    block::{Block, ShardReport},
    certificate::{HeaderProof, Segment},
    digest::Digest,
    encoding::{decode, encode},
    key_change::ChangeId,
    signature::SigningKey,
    testing::TestNetwork,
};
use std::sync::Arc;

/// How many sent reports a forger keeps for reordering.
const KEPT_REPORT_COUNT: usize = 8;

/// The name of an attack, and its message.
pub type Forgery = (&'static str, Vec<u8>);

/// Forges the messages of one node. Its methods return `None` if the drawn attack does not apply.
pub struct MessageForger {
    chain: FinalizedChain,
    sent_reports: Vec<Arc<ShardReport>>,
}

/// A genesis key that its committee's only key change has replaced.
#[derive(Clone, Copy)]
pub struct StolenKey<'a> {
    /// The network before the change.
    pub network: &'a TestNetwork,
    pub signer_index: u8,
}

fn choose_false_number(number: u64, rng: &mut impl Rng) -> u64 {
    let numbers = [0, number / 2, number + 1, number + 1000, u64::MAX];
    *numbers.choose(rng).expect("the list is not empty")
}

impl StolenKey<'_> {
    /// Adds the key's vote to `proof`, which stays valid only if it is from before the change.
    fn sign_proof(&self, proof: &mut HeaderProof) {
        let header = proof.descendants.last().unwrap_or(&proof.header);
        let seed = &self.network.node_seeds[&header.chain][usize::from(self.signer_index)];
        let certificate = &mut proof.certificate;
        let namespace = certificate.get_finalize_namespace(&self.network.genesis, header.chain);
        let message = certificate.encode_message(&header.compute_digest());
        let signature = SigningKey::from_seed(seed).sign(&namespace, &message);
        (certificate.signatures).retain(|(index, _)| *index != self.signer_index);
        certificate.signatures.push((self.signer_index, signature));
        certificate.signatures.sort_by_key(|(index, _)| *index);
    }
}

impl MessageForger {
    pub fn new(chain: FinalizedChain) -> Self {
        let sent_reports = Vec::new();
        Self {
            chain,
            sent_reports,
        }
    }

    pub fn forge_delivery_message(
        &mut self,
        bytes: &[u8],
        stolen_key: Option<StolenKey<'_>>,
        rng: &mut impl Rng,
    ) -> Option<Forgery> {
        let mut message = decode(bytes).expect("the node sends valid messages");
        let name = match &mut message {
            delivery::Message::Reports {
                head_height,
                reports,
            } if reports.is_empty() || rng.random_ratio(1, 5) => {
                (*head_height, *reports) = (choose_false_number(*head_height, rng), Vec::new());
                "false_announcement"
            }
            delivery::Message::Reports { reports, .. } => {
                self.forge_reports(reports, stolen_key, rng)?
            }
            delivery::Message::Subscription(_) | delivery::Message::Request(_) => {
                let height = self.chain.head().height();
                message = delivery::Message::Request(Cursor {
                    height: choose_false_number(height, rng),
                    batch_count: choose_false_number(height, rng),
                });
                "false_cursor"
            }
            delivery::Message::Outputs(batches) => {
                Arc::make_mut(&mut batches.choose_mut(rng)?.1).pop()?;
                "truncated_outputs"
            }
            delivery::Message::Seal(_)
            | delivery::Message::OutputsRequest(_)
            | delivery::Message::Progress(_)
            | delivery::Message::RootRequest(_)
            | delivery::Message::RootResponse(_) => return None,
        };
        Some((name, encode(&message)))
    }

    fn forge_reports(
        &mut self,
        reports: &mut Vec<Arc<ShardReport>>,
        stolen_key: Option<StolenKey<'_>>,
        rng: &mut impl Rng,
    ) -> Option<&'static str> {
        self.sent_reports.splice(..0, reports.iter().cloned());
        self.sent_reports.truncate(KEPT_REPORT_COUNT);
        let is_padded = rng.random_bool(0.5)
            && self
                .pad_proof(&mut Arc::make_mut(&mut reports[0]).proof)
                .is_some();
        if let Some(key) = stolen_key {
            key.sign_proof(&mut Arc::make_mut(&mut reports[0]).proof);
            Some("old_key_report")
        } else if is_padded {
            Some("padded_report")
        } else if rng.random_ratio(1, 8) {
            Arc::make_mut(reports.choose_mut(rng)?).outputs.pop()?;
            Some("truncated_report")
        } else {
            reports.extend(self.sent_reports.iter().cloned());
            reports.shuffle(rng);
            Some("reordered_reports")
        }
    }

    /// Proves the same header through all its descendants up to the head.
    fn pad_proof(&self, proof: &mut HeaderProof) -> Option<()> {
        let head = Some(self.chain.head()).filter(|head| head.height() > proof.header.height)?;
        proof.descendants = (proof.header.height + 1..=head.height())
            .map(|height| Some(self.chain.read_block(height)?.header))
            .collect::<Option<_>>()?;
        proof.certificate = head.certificate.clone()?;
        Some(())
    }

    pub fn forge_recovery_message(&self, bytes: &[u8], rng: &mut impl Rng) -> Option<Forgery> {
        let mut message = decode(bytes).expect("the node sends valid messages");
        let name = match &mut message {
            recovery::Message::Response { response, .. } => self.forge_response(response, rng)?,
            // The node repeats a lost request.
            recovery::Message::Request {
                request: Request::Status { .. },
                ..
            }
            | recovery::Message::KeyChanges(..)
                if rng.random_ratio(1, 4) =>
            {
                let last_change = ChangeId {
                    change_count: choose_false_number(1, rng) as u32,
                    digest: Digest(rng.random()),
                };
                let announcement = KeyChangeMessage::Announcement(Announcement {
                    last_change,
                    effective_change: Some(last_change),
                });
                message = recovery::Message::KeyChanges(self.chain.history().chain(), announcement);
                "false_key_announcement"
            }
            _ => return None,
        };
        Some((name, encode(&message)))
    }

    fn forge_response(&self, response: &mut Response, rng: &mut impl Rng) -> Option<&'static str> {
        match response {
            Response::Status(status) => {
                status.height = choose_false_number(status.height, rng);
                if let Some(proof) = status.head.as_mut().filter(|_| rng.random()) {
                    proof.header.height = status.height;
                }
                status.held_vote = None;
                (status.is_voting, status.has_state, status.has_full_history) =
                    (rng.random(), rng.random_ratio(7, 8), rng.random());
                status.sync_time_us = choose_false_number(1_000_000, rng);
                status.process_ids = rng.random();
                Some("false_status")
            }
            Response::Testimony(testimony) => {
                let mut certificate = testimony.take().and_then(|shown| shown.certificate);
                match (
                    certificate.as_mut().filter(|_| rng.random_ratio(1, 4)),
                    rng.random_ratio(3, 4),
                ) {
                    (Some(bytes), _) => *bytes.choose_mut(rng)? ^= 1 << rng.random_range(0..8),
                    (None, true) => certificate = None,
                    (None, false) => return Some("false_testimony"),
                }
                *testimony = Some(Testimony {
                    certificate,
                    has_passed_bound: true,
                });
                Some("false_testimony")
            }
            Response::IsViewClosed(is_closed) => {
                *is_closed = !*is_closed;
                Some("false_statement")
            }
            Response::CitedBlock(proof) => {
                proof.as_mut()?.certificate.view += 1000;
                Some("false_citation")
            }
            Response::Blocks(segments) => self.forge_segments(segments, rng),
            Response::SnapshotChunk(entries) => {
                match rng.random() {
                    true => entries.choose_mut(rng)?.1.push(0),
                    false => drop(entries.pop()?),
                }
                Some("wrong_snapshot")
            }
            _ => None,
        }
    }

    fn forge_segments(
        &self,
        segments: &mut Vec<Segment<Block>>,
        rng: &mut impl Rng,
    ) -> Option<&'static str> {
        let other_height = rng.random_range(0..=self.chain.head().height());
        match rng.random_range(0..3_u8) {
            0 => {
                *segments = self
                    .chain
                    .history()
                    .read_segments(other_height.max(1), SEGMENT_LIMIT)
            }
            1 => {
                segments.choose_mut(rng)?.blocks.choose_mut(rng)?.body =
                    self.chain.read_block(other_height)?.body
            }
            _ => {
                let mut proof = segments.first()?.get_header_proof(0)?;
                self.pad_proof(&mut proof)?;
                *segments = vec![Segment {
                    blocks: vec![segments[0].blocks[0].clone()],
                    descendants: proof.descendants,
                    certificate: proof.certificate,
                }];
                return Some("padded_block");
            }
        }
        Some("wrong_blocks")
    }
}

/// Returns the status in `bytes` without the requester's last vote, or `None` for any other message.
pub fn remove_held_vote(bytes: &[u8]) -> Option<Vec<u8>> {
    let mut message = decode(bytes).ok()?;
    let recovery::Message::Response {
        response: Response::Status(status),
        ..
    } = &mut message
    else {
        return None;
    };
    status.held_vote.take().map(|_| encode(&message))
}

/// Returns the name of the attack that delays the recovery message in `bytes`, if it is a response.
pub fn get_delay_attack_name(bytes: &[u8]) -> Option<&'static str> {
    let recovery::Message::Response { response, .. } = decode(bytes).ok()? else {
        return None;
    };
    match response {
        Response::Status(_) => Some("slow_status"),
        Response::Blocks(_) => Some("slow_blocks"),
        Response::SnapshotHead(..) | Response::SnapshotChunk(_) => Some("slow_snapshot"),
        Response::Testimony(_) | Response::IsViewClosed(_) => Some("slow_testimony"),
        Response::Unavailable | Response::CitedBlock(_) | Response::Configuration(_) => None,
    }
}
