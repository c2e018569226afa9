//! A server's newest operator list: stores it, serves it, and adopts newer ones.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use shardnote_protocol::committee_tracker::CommitteeTracker;
use shardnote_protocol::digest::Digest;
use shardnote_protocol::encoding::{decode, encode};
use shardnote_protocol::network::Network;
use shardnote_protocol::operator_list::{ListError, OperatorList};
use tokio::sync::watch;
use tonic::service::Routes;
use tonic::{Request, Response, Status};

use super::{OperatorAuthenticator, Priority};
use crate::proto::Payload;
use crate::proto::operators_server::{Operators, OperatorsServer};
use crate::service::{decode_request, get_client_quota, require_network_id};
use crate::{ApiError, ListMessage, ServerId};

/// Holds a list and its checksum. The extension is the format's version.
const FILE_NAME: &str = "operator-list.v1";

/// The operators that one node or gateway knows.
pub struct OperatorRegistry {
    committees: CommitteeTracker,
    authenticator: Option<Arc<OperatorAuthenticator>>,
    list: watch::Sender<Arc<OperatorList>>,
    /// Locked while a list is adopted, so that an older one cannot overwrite a newer one.
    directory: Mutex<PathBuf>,
}

fn compute_checksum(committees: &CommitteeTracker, list: &OperatorList) -> Digest {
    Digest::from_value(
        "shardnote 1 stored operator list",
        &(committees.genesis().id(), list),
    )
}

impl OperatorRegistry {
    /// Starts with the newer of the lists of `network` and `data_directory`. With `server`, it
    /// also authenticates the listed operators.
    pub fn open(
        network: &Network,
        committees: CommitteeTracker,
        data_directory: &Path,
        server: Option<ServerId>,
    ) -> Arc<Self> {
        let path = data_directory.join(FILE_NAME);
        let stored_list = fs::read(&path).ok().and_then(|bytes| {
            let (list, checksum): (OperatorList, Digest) = decode(&bytes).ok()?;
            (checksum == compute_checksum(&committees, &list)).then_some(list)
        });
        if stored_list.is_none() && path.exists() {
            tracing::warn!(
                ?path,
                "the stored operator list is unreadable: using that of the network file until a gateway sends a newer one"
            );
        }
        let list = stored_list
            .filter(|list| list.sequence() > network.operator_approval.sequence)
            .unwrap_or_else(|| network.to_operator_list());
        let authenticator = server.map(|server| {
            OperatorAuthenticator::new(*network.genesis.id(), server, &list.operators).into()
        });
        Arc::new(Self {
            committees,
            authenticator,
            list: watch::Sender::new(Arc::new(list)),
            directory: Mutex::new(data_directory.into()),
        })
    }

    /// Returns the authenticator for [`ServerOptions`](super::ServerOptions).
    pub fn authenticator(&self) -> Option<Arc<OperatorAuthenticator>> {
        self.authenticator.clone()
    }

    /// Returns the newest list.
    pub fn list(&self) -> Arc<OperatorList> {
        self.list.borrow().clone()
    }

    /// Adds the service that exchanges lists.
    pub fn add_service(self: &Arc<Self>, routes: Routes) -> Routes {
        let interceptor = require_network_id(self.committees.genesis().id());
        routes.add_service(OperatorsServer::with_interceptor(self.clone(), interceptor))
    }

    /// Rules LIST-1 and LIST-2: verifies, stores and applies `list`, if it is newer. It may block.
    pub fn adopt_list(&self, list: OperatorList) -> Result<(), ListError> {
        list.verify(&self.committees)?;
        let (directory, sequence) = (
            self.directory.lock().expect("no holder panics"),
            list.sequence(),
        );
        if sequence <= self.list().sequence() {
            return Ok(());
        }
        // A full disk must not keep a removed operator in use.
        if let Err(error) = self.store_list(&directory, &list) {
            tracing::error!(%error, sequence, "cannot store the operator list: it applies until the next start");
        }
        if let Some(authenticator) = &self.authenticator {
            authenticator.set_operators(&list.operators);
        }
        tracing::info!(
            sequence,
            operator_count = list.operators.len(),
            "adopted a signed operator list"
        );
        self.list.send_replace(Arc::new(list));
        Ok(())
    }

    fn store_list(&self, directory: &Path, list: &OperatorList) -> io::Result<()> {
        let path = directory.join(FILE_NAME);
        let temporary_path = path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&encode(&(list, compute_checksum(&self.committees, list))))?;
        file.sync_data()?;
        fs::rename(temporary_path, path)?;
        File::open(directory)?.sync_all()
    }
}

#[tonic::async_trait]
impl Operators for Arc<OperatorRegistry> {
    async fn exchange_list(&self, request: Request<Payload>) -> Result<Response<Payload>, Status> {
        let ListMessage { sequence, list } = decode_request(request.get_ref())?;
        if let Some(list) = list.filter(|list| list.sequence() > self.list().sequence()) {
            let registry = self.clone();
            let adopt = move || {
                (registry.adopt_list(list)).map_err(|error| ApiError::Rejected {
                    detail: error.to_string(),
                })
            };
            get_client_quota(&request)?
                .run_read(Priority::CatchUp, adopt)
                .await?;
        }
        let list = self.list();
        Ok(Response::new(Payload::from_value(&ListMessage {
            sequence: list.sequence(),
            list: (list.sequence() > sequence).then(|| Arc::unwrap_or_clone(list)),
        })))
    }
}
