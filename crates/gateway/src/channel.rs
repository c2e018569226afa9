//! The connections on which one class of calls reaches another process of the own operator.
//!
//! A call beyond the streams of an HTTP/2 connection would wait in a queue without a limit, behind
//! calls that may depend on it. So each class has its own streams, and refuses the excess.

use std::sync::Arc;

use shardnote_api::server::{MAX_STREAMS_PER_CONNECTION, Priority};
use shardnote_api::{ApiError, ClientOptions, GatewayClient, GrpcTransport};
use shardnote_protocol::chain::NetworkId;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::queue_share::{Reservation, SharedCapacity};

/// Calls that may delay each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallClass {
    /// The queries of the archive with one priority.
    Query(Priority),
    Fence,
    /// Chain tips and key changes.
    Metadata,
    /// The table calls of wallets, which last until the peers have answered.
    Entry,
    /// The table calls of other operators.
    Peer,
}

impl CallClass {
    /// Each class with its number of connections. All but the first open only under an overload. Up to 4
    /// operators pass their entry calls to one peer.
    const CONNECTION_COUNTS: [(Self, usize); 7] = [
        (Self::Query(Priority::Payment), 2),
        (Self::Query(Priority::Wait), 2),
        (Self::Query(Priority::Sync), 2),
        (Self::Fence, 8),
        (Self::Metadata, 1),
        (Self::Entry, 4),
        (Self::Peer, 16),
    ];
}

/// One HTTP/2 connection, which opens on first use.
pub struct Connection {
    pub transport: Arc<GrpcTransport>,
    pub client: GatewayClient,
    free_streams: Semaphore,
}

struct Channel {
    class: CallClass,
    connections: Vec<Connection>,
    /// Each stream counts as one byte.
    capacity: SharedCapacity,
}

/// The channels of all classes to one process.
pub struct Channels(Vec<Channel>);

/// A stream of `connection` that is free until this is dropped.
pub struct StreamPermit<'a> {
    pub connection: &'a Connection,
    _permit: SemaphorePermit<'a>,
    _share: Reservation,
}

impl Channels {
    pub fn new(
        url: &str,
        network_id: &NetworkId,
        options: &ClientOptions,
    ) -> Result<Self, ApiError> {
        let stream_count = MAX_STREAMS_PER_CONNECTION as usize;
        let create_connection = |_| {
            let transport = Arc::new(GrpcTransport::new(url, network_id, options)?);
            Ok(Connection {
                client: GatewayClient::from_transport(transport.clone(), network_id),
                transport,
                free_streams: Semaphore::new(stream_count),
            })
        };
        let channels = CallClass::CONNECTION_COUNTS.map(|(class, connection_count)| {
            let connections = (0..connection_count).map(create_connection);
            Ok(Channel {
                class,
                connections: connections.collect::<Result<_, ApiError>>()?,
                capacity: SharedCapacity::new(connection_count * stream_count),
            })
        });
        channels.into_iter().collect::<Result<_, _>>().map(Self)
    }

    /// Fails at once if the streams of `class`, or the share of `owner_id` in them, are in use.
    pub fn reserve_stream(
        &self,
        class: CallClass,
        owner_id: u64,
    ) -> Result<StreamPermit<'_>, ApiError> {
        let channel = (self.0.iter().find(|channel| channel.class == class))
            .expect("no query has the priority of a table pass");
        let permit = channel
            .capacity
            .reserve_bytes(owner_id, 1)
            .and_then(|share| {
                let (connection, permit) = (channel.connections.iter()).find_map(|connection| {
                    Some((connection, connection.free_streams.try_acquire().ok()?))
                })?;
                Some(StreamPermit {
                    connection,
                    _permit: permit,
                    _share: share,
                })
            });
        permit.ok_or_else(|| ApiError::Overloaded {
            detail: format!("the gateway has too many calls of class={class:?} in progress"),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use shardnote_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn each_class_refuses_its_excess_and_no_connection_exceeds_its_streams() {
        let genesis = TestNetwork::new(1, 1, 1).genesis;
        // No call is made, so nothing connects to the URL.
        let channels = Channels::new(
            "http://127.0.0.1:1",
            genesis.id(),
            &ClientOptions::default(),
        );
        let (channels, mut permits) = (channels.unwrap(), Vec::new());
        for (class, connection_count) in CallClass::CONNECTION_COUNTS {
            let new_permits = (0..).map_while(|id| channels.reserve_stream(class, id).ok());
            let old_count = permits.len();
            permits.extend(new_permits);
            assert_eq!(permits.len() - old_count, connection_count * 1024 - 1);
            let error = channels.reserve_stream(class, u64::MAX).err();
            assert!(matches!(error, Some(ApiError::Overloaded { .. })));
        }
        let mut stream_counts = HashMap::<_, u32>::new();
        for permit in &permits {
            *(stream_counts.entry(std::ptr::from_ref(permit.connection))).or_default() += 1;
        }
        assert_eq!(
            stream_counts.values().max(),
            Some(&MAX_STREAMS_PER_CONNECTION)
        );
        permits.clear();
        let one_owner = std::iter::from_fn(|| channels.reserve_stream(CallClass::Entry, 0).ok());
        assert_eq!(Vec::from_iter(one_owner).len(), 2048);
    }
}
