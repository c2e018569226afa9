//! Serves configurations, and fetches those that the stamp of a response names (rule CONFIG-3).

use std::time::Duration;

use borsh::BorshDeserialize;
use prost::Message;
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::compact::{ChainHead, NetworkStatus};
use shardnote_protocol::configuration::ConfigurationDownload;
use shardnote_protocol::genesis::Genesis;
use shardnote_protocol::header::{ConfigurationStamp, Header};

use crate::key_changes::{KeyChangeFetcher, TipSource};
use crate::proto::{ConfigurationRequest, Empty};
use crate::transport::{decode_message, decode_response};
use crate::{ApiError, Transport};

fn build_response_error(error: impl std::error::Error) -> ApiError {
    ApiError::InvalidResponse {
        detail: error.to_string(),
    }
}

async fn fetch_value<T: BorshDeserialize>(
    transport: &dyn Transport,
    method: &'static str,
    request: Vec<u8>,
) -> Result<T, ApiError> {
    let response = transport.call(method, request.into(), Duration::ZERO);
    decode_response(decode_message(response.await?)?)
}

/// Makes `genesis` adopt the configurations up to that of `stamp`, which must be from a verified header.
pub async fn fetch_configurations(
    transport: &dyn Transport,
    genesis: &Genesis,
    stamp: &ConfigurationStamp,
) -> Result<(), ApiError> {
    const METHOD: &str = "/shardnote.v1.Committees/GetConfiguration";
    let mut download = ConfigurationDownload::new(genesis, stamp);
    while let Some(number) = download.advance().map_err(build_response_error)? {
        let request = ConfigurationRequest { number }.encode_to_vec();
        let configuration = fetch_value(transport, METHOD, request).await?;
        (download.add_configuration(configuration)).map_err(build_response_error)?;
    }
    Ok(())
}

impl KeyChangeFetcher {
    /// Tells whether the unverified `header` shows that the server can prove a further configuration.
    pub(crate) fn has_later_stamp(&self, committees: &CommitteeTracker, header: &Header) -> bool {
        header.configuration_number() > committees.genesis().newest_stamp().number
            && (self.tip_source == TipSource::Gateway || header.chain == ChainId::Root)
    }

    /// Adopts the configurations up to the stamp of the server's newest root block. That block must be
    /// signed by current keys (rule SEAT-6), so replaced ones cannot add a committee.
    pub(crate) async fn learn_configurations(
        &self,
        committees: &CommitteeTracker,
    ) -> Result<(), ApiError> {
        let (transport, request) = (&*self.transport, Empty {}.encode_to_vec());
        let proof = match self.tip_source {
            TipSource::Gateway => {
                let method = "/shardnote.v1.Gateway/GetNetworkStatus";
                (fetch_value::<NetworkStatus>(transport, method, request).await?).proof
            }
            TipSource::Node => {
                let method = "/shardnote.v1.Node/GetHead";
                (fetch_value::<ChainHead>(transport, method, request).await?).proof
            }
        };
        let needed_change = proof.certificate.last_change.map(|id| (ChainId::Root, id));
        (self.fetch_needed_changes(committees, Vec::from_iter(needed_change))).await?;
        (proof.verify_tip(committees, ChainId::Root)).map_err(build_response_error)?;
        match proof.header.stamp() {
            Some(stamp) => fetch_configurations(transport, committees.genesis(), stamp).await,
            None => Ok(()),
        }
    }
}

/// Answers `Committees.GetConfiguration` from what `genesis` knows.
#[cfg(feature = "grpc")]
pub fn serve_configuration(
    genesis: &Genesis,
    request: tonic::Request<ConfigurationRequest>,
) -> Result<tonic::Response<crate::proto::Payload>, tonic::Status> {
    let number = request.into_inner().number;
    let configuration = genesis.get_configuration(number).ok_or_else(|| {
        tonic::Status::not_found(format!("no configuration with number={number} is known"))
    })?;
    Ok(tonic::Response::new(crate::proto::Payload::from_value(
        configuration,
    )))
}
