//! The funded wallets that are free to pay, by shard.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use shardnote_protocol::{chain::ShardId, request::PaymentUri, text::PaymentId};
use shardnote_wallet::{PaymentOptions, PaymentStatus};
use tokio::time::sleep;

use super::{
    device::{Device, DeviceFactory, OPENING_BALANCE},
    schedule::CONFIRMATION_MS,
};

/// The opening payers of a shard last for this many epochs in which no payment ends.
const STALL_EPOCH_COUNT: u64 = 4;
const MIN_OPENING_PAYER_COUNT: usize = 8;
/// A payer pays this fraction of its balance.
const AMOUNT_DIVISOR: u64 = 4;
const SETUP_CONCURRENCY: usize = 64;
const OPENING_SYNC_ATTEMPT_COUNT: usize = 10;

pub(super) struct Payer {
    pub device: Device,
    pub balance: u64,
}

/// One pool for each owned shard.
pub(super) struct PayerPools {
    factory: Arc<DeviceFactory>,
    pools: BTreeMap<ShardId, Pool>,
}

struct Pool {
    opening_count: usize,
    /// The next payer is the last.
    payers: Mutex<VecDeque<Payer>>,
}

impl Payer {
    pub fn next_amount(&self) -> u64 {
        self.balance / AMOUNT_DIVISOR
    }
}

impl Pool {
    fn lock_payers(&self) -> MutexGuard<'_, VecDeque<Payer>> {
        self.payers.lock().expect("no holder panics")
    }
}

impl PayerPools {
    /// `rates` has each owned shard with its payments per second.
    pub fn new(rates: &[(ShardId, f64)], factory: Arc<DeviceFactory>) -> Self {
        let busy_ms = CONFIRMATION_MS.max(factory.proving_delay_ms())
            + STALL_EPOCH_COUNT * factory.genesis().timing.epoch_ms;
        let pools = rates.iter().map(|&(shard, payments_per_second)| {
            let busy_count = (payments_per_second * busy_ms as f64 / 1000.0) as usize;
            let pool = Pool {
                opening_count: MIN_OPENING_PAYER_COUNT + busy_count,
                payers: Mutex::default(),
            };
            (shard, pool)
        });
        Self {
            pools: pools.collect(),
            factory,
        }
    }

    /// Creates the opening payers, and returns the requests that must receive their balances.
    pub async fn create_payers(&self) -> Result<Vec<PaymentUri>> {
        let shards: Vec<_> = (self.pools.iter())
            .flat_map(|(shard, pool)| std::iter::repeat_n(*shard, pool.opening_count))
            .collect();
        let creations = stream::iter(shards).map(|shard| {
            let factory = Arc::clone(&self.factory);
            tokio::spawn(async move {
                let device = factory.create_device(shard)?;
                let wallet = factory.open_session(&device)?.wallet;
                anyhow::Ok((wallet.read_default_request().await?, device))
            })
        });
        let results = creations.buffer_unordered(SETUP_CONCURRENCY);
        let add_payer = |(request, device)| {
            let balance = OPENING_BALANCE;
            self.add_payee(Payer { device, balance });
            request
        };
        (results.map(|result| result?.map(add_payer)).try_collect()).await
    }

    /// Lets each opening payer find its note.
    pub async fn sync_payers(&self) -> Result<()> {
        let payers: Vec<_> = (self.pools.values())
            .flat_map(|pool| std::mem::take(&mut *pool.lock_payers()))
            .collect();
        let syncs = stream::iter(payers)
            .map(|payer| tokio::spawn(sync_opening_payer(Arc::clone(&self.factory), payer)));
        let results = syncs.buffer_unordered(SETUP_CONCURRENCY);
        (results.map(|result| result?.map(|payer| self.add_payee(payer))))
            .try_collect()
            .await
    }

    /// `shard` must be owned.
    pub fn take_payer(&self, shard: ShardId) -> Option<Payer> {
        self.pools[&shard].lock_payers().pop_back()
    }

    /// Makes a wallet that has just been paid the next payer of its shard, if that is owned.
    pub fn add_payee(&self, payee: Payer) {
        if let Some(pool) = self.find_pool(&payee) {
            pool.lock_payers().push_back(payee);
        }
    }

    /// Makes a wallet that has just paid the last payer of its shard, unless that has enough.
    pub fn return_payer(&self, payer: Payer) {
        if let Some(pool) = self.find_pool(&payer) {
            let mut payers = pool.lock_payers();
            if payers.len() < pool.opening_count {
                payers.push_front(payer);
            }
        }
    }

    /// Returns the payer of a failed step to its pool: at once if it has not stored the payment `id`,
    /// and otherwise once that has ended.
    pub async fn recover_payer(self: Arc<Self>, payer: Payer, id: Option<PaymentId>) {
        let epoch = Duration::from_millis(self.factory.genesis().timing.epoch_ms);
        loop {
            match self.wait_for_balance(&payer.device, id.as_ref()).await {
                Ok(balance) => return self.return_payer(Payer { balance, ..payer }),
                Err(_) => sleep(epoch).await,
            }
        }
    }

    /// Returns the balance of `device` after the end of its payment `id`.
    async fn wait_for_balance(&self, device: &Device, id: Option<&PaymentId>) -> Result<u64> {
        let wallet = self.factory.open_session(device)?.wallet;
        if let Some(id) = id
            && !wallet.list_payment_parts(id).await?.is_empty()
        {
            let status = (wallet.wait_for_payment(id, &PaymentOptions::default())).await?;
            ensure!(
                !matches!(status, PaymentStatus::Pending | PaymentStatus::Saved),
                "the payment has status={status}"
            );
        }
        Ok(wallet.get_balance().await?.private.0)
    }

    /// Returns `None` if `payer` cannot pay again, or if another generator owns its shard.
    fn find_pool(&self, payer: &Payer) -> Option<&Pool> {
        let can_pay = payer.next_amount() > self.factory.genesis().fee.0;
        self.pools.get(&payer.device.shard).filter(|_| can_pay)
    }
}

async fn sync_opening_payer(factory: Arc<DeviceFactory>, payer: Payer) -> Result<Payer> {
    let wallet = factory.open_session(&payer.device)?.wallet;
    for attempt_count in 1.. {
        let result = wallet.sync().await;
        if wallet.get_balance().await?.private.0 == payer.balance {
            break;
        }
        ensure!(
            attempt_count < OPENING_SYNC_ATTEMPT_COUNT,
            "a light wallet has not found its opening note in attempt_count={attempt_count} syncs; the last error is {:?}",
            result.err().map(|error| error.to_string())
        );
        sleep(Duration::from_millis(factory.genesis().timing.epoch_ms)).await;
    }
    Ok(payer)
}
