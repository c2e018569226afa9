//! Passes the signed operator list between a client and a server, in both directions.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use prost::Message;
use shardnote_protocol::operator_list::OperatorList;

use crate::proto::Payload;
use crate::transport::{decode_message, decode_response};
use crate::{ApiError, Transport};

/// The request and the response of `Operators/ExchangeList`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListMessage {
    /// The sequence number of the sender's list.
    pub sequence: u32,
    /// The sender's list, if the receiver's is older. The receiver must verify it.
    pub list: Option<OperatorList>,
}

impl ListMessage {
    /// Sends the message to a node or a gateway, and returns its response.
    pub async fn exchange_with(&self, server: &dyn Transport) -> Result<Self, ApiError> {
        let request = Payload::from_value(self).encode_to_vec().into();
        let call = server.call(
            "/shardnote.v1.Operators/ExchangeList",
            request,
            Duration::ZERO,
        );
        decode_response(decode_message(call.await?)?)
    }
}

impl From<u32> for ListMessage {
    fn from(sequence: u32) -> Self {
        Self {
            sequence,
            list: None,
        }
    }
}
