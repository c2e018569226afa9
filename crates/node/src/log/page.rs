//! The format of a log file: frames that survive the loss of any one of their pages (rule LOG-1).
//!
//! A frame is a byte string, split over data pages and followed by one parity page, their XOR. Every
//! page names its frame and has its own checksum, so the file has no header, index or length field
//! whose damage could hide another page.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// The largest sector of a disk. No two pages share one.
pub(crate) const PAGE_SIZE: usize = 4096;
pub(super) const FORMAT_VERSION: u8 = 2;
const CHECKSUM_SIZE: usize = blake3::OUT_LEN;
/// The version, the [`FrameId`] and the page's index.
const HEADER_SIZE: usize = 1 + (8 + blake3::OUT_LEN + 4) + 4;
const PAYLOAD_SIZE: usize = PAGE_SIZE - CHECKSUM_SIZE - HEADER_SIZE;

/// The key of the checksums. It ties a log to one node key and one network.
pub(crate) type ChecksumKey = [u8; blake3::KEY_LEN];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct FrameId {
    /// The number of the write that the frame is part of.
    sequence: u64,
    /// Keeps the pages of a torn write apart from those of the write that repeats its `sequence`.
    content_hash: [u8; blake3::OUT_LEN],
    size: u32,
}

fn apply_xor(target: &mut [u8], source: &[u8]) {
    (target.iter_mut().zip(source)).for_each(|(target, source)| *target ^= source);
}

/// Writes the checksum of the rest of `page` to its start.
pub(crate) fn seal_page(key: &ChecksumKey, page: &mut [u8; PAGE_SIZE]) {
    let (checksum, rest) = page.split_at_mut(CHECKSUM_SIZE);
    checksum.copy_from_slice(blake3::keyed_hash(key, rest).as_bytes());
}

/// Appends the pages of a frame with `content` to `output`.
pub(crate) fn append_frame(key: &ChecksumKey, sequence: u64, content: &[u8], output: &mut Vec<u8>) {
    let id = FrameId {
        sequence,
        content_hash: blake3::hash(content).into(),
        size: content.len().try_into().expect("a frame is below 4 GiB"),
    };
    let mut parity = [0; PAYLOAD_SIZE];
    (content.chunks(PAYLOAD_SIZE)).for_each(|payload| apply_xor(&mut parity, payload));
    for (page_index, payload) in (0_u32..).zip(content.chunks(PAYLOAD_SIZE).chain([&parity[..]])) {
        let mut page = [0; PAGE_SIZE];
        let (header, rest) = page[CHECKSUM_SIZE..].split_at_mut(HEADER_SIZE);
        borsh::to_writer(header, &(FORMAT_VERSION, id, page_index)).expect("the header fits");
        rest[..payload.len()].copy_from_slice(payload);
        seal_page(key, &mut page);
        output.extend(page);
    }
}

/// Collects valid pages, in any order, into frames.
#[derive(Default)]
pub(super) struct FrameReader {
    payloads: BTreeMap<FrameId, BTreeMap<usize, Vec<u8>>>,
    /// The version of a valid page that this build cannot read.
    pub unsupported_version: Option<u8>,
}

impl FrameReader {
    /// Ignores a page that is damaged, torn or unwritten.
    pub fn add_page(&mut self, key: &ChecksumKey, page: &[u8; PAGE_SIZE]) {
        let (checksum, mut rest) = page.split_at(CHECKSUM_SIZE);
        if blake3::keyed_hash(key, rest) != *checksum {
            return;
        }
        let header = <(u8, FrameId, u32)>::deserialize(&mut rest);
        let (version, id, page_index) = header.expect("any HEADER_SIZE bytes are a header");
        if !(1..=FORMAT_VERSION).contains(&version) {
            self.unsupported_version = Some(version);
        } else if page_index <= id.size.div_ceil(PAYLOAD_SIZE as u32) {
            let payloads = self.payloads.entry(id).or_default();
            payloads.insert(page_index as usize, rest.to_vec());
        }
    }

    /// The highest sequence number of any valid page, even of a frame that cannot be restored.
    pub fn max_sequence(&self) -> u64 {
        (self.payloads.last_key_value()).map_or(0, |(id, _)| id.sequence)
    }

    /// Yields the sequence number and content of each frame that lacks at most one page, oldest first.
    pub fn into_frames(self) -> impl Iterator<Item = (u64, Vec<u8>)> {
        self.payloads.into_iter().filter_map(|(id, payloads)| {
            let data_page_count = (id.size as usize).div_ceil(PAYLOAD_SIZE);
            if payloads.len() < data_page_count {
                return None;
            }
            let mut content = vec![0; data_page_count * PAYLOAD_SIZE];
            for (page_index, target) in content.chunks_mut(PAYLOAD_SIZE).enumerate() {
                match payloads.get(&page_index) {
                    Some(payload) => target.copy_from_slice(payload),
                    None => (payloads.values()).for_each(|payload| apply_xor(target, payload)),
                }
            }
            content.truncate(id.size as usize);
            Some((id.sequence, content))
        })
    }
}
