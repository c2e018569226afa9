//! The wallet's database: SQLite in memory, with an encrypted copy in the browser's storage.
//!
//! A browser writes asynchronously, so a commit cannot wait for it. Instead the database is also the
//! core's executor, and completes a task only once every commit up to its end is durable. So the
//! wallet never acts on a state that a crash could lose.

use std::{rc::Rc, sync::Arc};

use futures::{channel::oneshot, lock::Mutex};
use js_sys::{Map, Uint8Array};
use rusqlite::MAIN_DB;
use shardnote_wallet_core::{
    error::Result,
    platform::{BlockingTask, BoxFuture, Executor},
};
use shardnote_wallet_sqlite::{MemoryStorage, convert_error};
use wasm_bindgen_futures::spawn_local;

use crate::{
    host::Host,
    vault::{Vault, VaultKey},
};

/// Clones share the database.
#[derive(Clone)]
pub struct Database {
    pub storage: Arc<MemoryStorage>,
    pub host: Host,
    copy: Rc<Mutex<DurableCopy>>,
}

struct DurableCopy {
    vault: Vault,
    /// SQLite's count of changed rows at the last comparison with `vault`.
    change_count: Option<u64>,
}

impl Database {
    /// Opens the database that `records` hold, or an empty one if there are none.
    pub fn open(host: Host, key: VaultKey, records: &[Uint8Array]) -> Result<Self> {
        let storage = MemoryStorage::new()?;
        let vault = if records.is_empty() {
            Vault::new(key)
        } else {
            let (vault, image) = Vault::open(key, records.iter().map(Uint8Array::to_vec))?;
            (storage.lock_connection())
                .deserialize_read_exact(MAIN_DB, image.as_slice(), image.len(), false)
                .map_err(convert_error)?;
            vault
        };
        Ok(Self {
            storage: Arc::new(storage),
            host,
            copy: Rc::new(Mutex::new(DurableCopy {
                vault,
                change_count: None,
            })),
        })
    }

    /// Returns once every earlier commit is durable. The future must not be dropped.
    pub async fn flush_commits(&self) {
        let mut copy = self.copy.lock().await;
        let records = self.encrypt_changes(&mut copy);
        if records.size() > 0 {
            self.host.write_records(records).await;
            self.host.report_change();
        }
    }

    /// Encrypts every record under `key`, and writes them through `writer` in one call.
    pub async fn replace_key(&self, key: VaultKey, writer: &Host) {
        let mut copy = self.copy.lock().await;
        *copy = DurableCopy {
            vault: Vault::new(key),
            change_count: None,
        };
        writer.write_records(self.encrypt_changes(&mut copy)).await;
    }

    /// Returns the records that `copy` lacks, by index.
    fn encrypt_changes(&self, copy: &mut DurableCopy) -> Map {
        let (records, mut connection) = (Map::new(), self.storage.lock_connection());
        let change_count = connection.total_changes();
        if copy.change_count.replace(change_count) != Some(change_count) {
            let image =
                (connection.serialize(MAIN_DB)).expect("the memory holds a copy of the database");
            for (index, record) in copy.vault.update_image(&image) {
                records.set(&index.into(), &Uint8Array::from(record.as_slice()));
            }
        }
        records
    }
}

impl Executor for Database {
    fn run_task(&self, task: Box<dyn BlockingTask>) -> BoxFuture<'static, ()> {
        let (database, (sender, receiver)) = (self.clone(), oneshot::channel());
        // The core may drop its futures, or stop polling them, at any point.
        spawn_local(async move {
            task();
            database.flush_commits().await;
            sender.send(()).ok();
        });
        Box::pin(async { receiver.await.expect("a spawned task completes") })
    }
}
