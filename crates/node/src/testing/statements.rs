//! A zone whose batches reach the root only in its blocks.

use crate::{ChannelId, Transport, delivery::message::Message};
use shardnote_protocol::encoding::decode;
use std::sync::Arc;

/// Makes `transport` lose every statement that its node sends.
pub fn drop_statements(transport: &mut Transport) {
    let channel = (transport.channels.get_mut(&ChannelId::Delivery)).expect("every channel exists");
    let send = channel.send.clone();
    channel.send = Arc::new(move |recipients, message, is_priority| {
        if !matches!(decode(&message), Ok(Message::Statements(_))) {
            send(recipients, message, is_priority);
        }
    });
}
