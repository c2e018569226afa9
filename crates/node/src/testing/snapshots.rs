//! The snapshot messages of the recovery channel, for a test that plays a faulty requester.

use crate::recovery::message::{Message, Request, Response};
use shardnote_protocol::encoding::{decode, encode};

/// The id of every request of this module.
const REQUEST_ID: u64 = 0;

/// A response to [`encode_snapshot_request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotResponse {
    Head { height: u64 },
    Chunk,
    Unavailable,
}

/// Requests a new snapshot, or the first chunk of the one at `height`.
pub fn encode_snapshot_request(height: Option<u64>) -> Vec<u8> {
    let request = height.map_or(Request::SnapshotHead, |height| Request::SnapshotChunk {
        height,
        previous_key: Vec::new(),
    });
    let id = REQUEST_ID;
    encode(&Message::Request { id, request })
}

/// Returns `None` for any other message.
pub fn decode_snapshot_response(bytes: &[u8]) -> Option<SnapshotResponse> {
    let Message::Response {
        id: REQUEST_ID,
        response,
    } = decode(bytes).ok()?
    else {
        return None;
    };
    Some(match response {
        Response::SnapshotHead(_, block) => SnapshotResponse::Head {
            height: block.header.height,
        },
        Response::SnapshotChunk(_) => SnapshotResponse::Chunk,
        _ => SnapshotResponse::Unavailable,
    })
}
