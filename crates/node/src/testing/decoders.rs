//! The node's private decoders with their stateless checks, for fuzzing. Each function returns
//! whether its input is valid.

use super::MemoryLogFiles;
use crate::{
    consensus::{block::ConsensusBlock, exchange::message as exchange},
    delivery::message::{self as delivery, Cursor},
    legacy::vote_files::{decode_mark, replay_records},
    log::{
        Log, LogFiles,
        page::{PAGE_SIZE, append_frame, seal_page},
    },
    membership::convert_key,
    recovery::message::{self as recovery, Response},
};
use commonware_codec::{Copying, Decode};
use commonware_utils::ordered::Set;
use shardnote_protocol::{
    certificate::{HeaderProof, Linked},
    committee_tracker::CommitteeTracker,
    encoding::decode,
    genesis::Genesis,
};
use std::sync::Arc;

/// Decodes a message between a chain and its parent.
pub fn check_delivery_message(genesis: &Genesis, bytes: &[u8]) -> bool {
    let is_certified = |proof: &HeaderProof| proof.verify(genesis, proof.header.chain).is_ok();
    decode(bytes).is_ok_and(|message| match message {
        delivery::Message::Reports { reports, .. } => reports.iter().all(|report| {
            Cursor::default().is_continued_by(&report.proof.header) & is_certified(&report.proof)
        }),
        delivery::Message::Seal(proof) => is_certified(&proof),
        delivery::Message::Progress(progress) => {
            progress.zone.is_none_or(|proof| is_certified(&proof))
                && (progress.root).is_none_or(|status| status.verify(genesis).is_ok())
        }
        _ => true,
    })
}

/// Decodes a request or response of the recovery channel.
pub fn check_recovery_message(genesis: &Arc<Genesis>, bytes: &[u8]) -> bool {
    decode(bytes).is_ok_and(|message| match message {
        recovery::Message::Response {
            response: Response::SnapshotHead(record, block),
            ..
        } => record.state.matches_header() & block.matches_header(),
        recovery::Message::Response {
            response: Response::Blocks(segments),
            ..
        } => segments.into_iter().all(|segment| {
            let first = segment
                .blocks
                .first()
                .map(|block| (block.header.chain, block.header.height));
            first.is_some_and(|(chain, height)| segment.verify(genesis, chain, height).is_ok())
        }),
        recovery::Message::KeyChanges(
            chain,
            crate::recovery::message::KeyChangeMessage::Page(page),
        ) => {
            let committees = CommitteeTracker::new(genesis.clone(), &[]);
            committees.add_candidates(chain, None, &page).is_ok()
        }
        _ => true,
    })
}

/// Decodes a message of the channel of blocks, which may also be a block that marshal has fetched.
pub fn check_consensus_block(genesis: &Genesis, bytes: &[u8]) -> bool {
    let committee = Set::from_iter_dedup(genesis.root.members.iter().map(convert_key));
    ConsensusBlock::decode_cfg(Copying(bytes), &Arc::new(committee)).is_ok()
        | decode::<exchange::Message>(bytes).is_ok()
}

/// Loads `payload` as a vote mark, without and then with a valid checksum.
pub fn check_vote_mark(payload: &[u8]) -> bool {
    let load_record = |record: &[u8]| decode_mark(record).is_some();
    load_record(payload) | load_record(&[blake3::hash(payload).as_bytes(), payload].concat())
}

/// Replays `payload` as a vote journal, without and then with a valid checksum and length.
pub fn check_vote_journal(payload: &[u8]) -> bool {
    let record = (*blake3::keyed_hash(&[0; 32], payload).as_bytes(), payload);
    let file = borsh::to_vec(&record).expect("writing to a Vec cannot fail");
    replay_records(payload).is_some() | replay_records(&file).is_some()
}

/// Opens a log with `payload` as a frame in one file, and as a page with a valid checksum in the other.
pub fn check_log(payload: &[u8]) -> bool {
    let key = [0; 32];
    let (mut frame, mut page) = (Vec::new(), [0; PAGE_SIZE]);
    append_frame(&key, 1, payload, &mut frame);
    (page[blake3::OUT_LEN..].iter_mut().zip(payload)).for_each(|(target, byte)| *target = *byte);
    seal_page(&key, &mut page);
    let open_with = |second_file: &[u8]| {
        let files = MemoryLogFiles::default();
        let written = files
            .write_at(0, 0, &frame)
            .and(files.write_at(1, 0, second_file));
        written.is_ok() && Log::open(Arc::new(files), key).is_ok_and(|log| log.is_intact())
    };
    open_with(&page) | open_with(&frame)
}
