//! Adds, retires and lists the tills of a shop (rule TILL-4).

use std::sync::Arc;

use serde::Serialize;
use shardnote_protocol::{
    builder::PlannedOutput,
    encryption::OutputRole,
    text::Memo,
    till::{TagScheme, TillAddition, TillKey, TillSecret},
};

use crate::{
    error::{Result, WalletError},
    plan::{Job, Operation, PaymentRequest, Step, plan_request},
    scan::{TillLock, derive_addition_nullifier, derive_name_diversifier, plan_till_change},
    spend::{ConflictCounter, Payer, PaymentOptions, wait_until_saved},
    store::Till,
};

/// An exact start would show the till and its gateway which block has the shop's transaction.
pub(crate) const START_PRECISION_MS: u64 = 60 * 60 * 1000;

/// A till as of the last sync. The fields are the keys of its JSON form.
#[derive(Clone, PartialEq, Eq, Serialize)]
pub struct TillEntry {
    pub index: u32,
    pub name: String,
    pub added_at_ms: u64,
    pub retired_at_ms: Option<u64>,
    /// Whether its invoices have tag keys, so that it need not scan.
    pub reads_by_tags: bool,
}

shardnote_protocol::impl_redacted_debug!(TillEntry);

impl From<&Till> for TillEntry {
    fn from(till: &Till) -> Self {
        Self {
            index: till.index,
            name: till.name.to_string(),
            added_at_ms: till.added_at_ms,
            retired_at_ms: till.retirement.map(|retirement| retirement.retired_at_ms),
            reads_by_tags: till.tag_scheme().is_some(),
        }
    }
}

/// Manages a shop's tills. At most one till in service has a given name.
pub struct Tills<'a>(pub(crate) &'a Payer);

fn find_newest_till<'a>(tills: &'a [Till], name: &Memo) -> Result<&'a Till> {
    tills
        .iter()
        .rfind(|till| till.name == *name)
        .ok_or(WalletError::UnknownTill)
}

impl Tills<'_> {
    /// Returns all tills, oldest first.
    pub async fn list_tills(&self) -> Result<Vec<TillEntry>> {
        Ok(self
            .read_tills()
            .await?
            .iter()
            .map(TillEntry::from)
            .collect())
    }

    /// Adds the till `name` for one fee, unless it is in service, and returns its key. A new till reads
    /// by tags if the network has enough operators for private queries.
    pub async fn add_till(
        &self,
        name: &Memo,
        options: &PaymentOptions,
    ) -> Result<(TillEntry, TillKey)> {
        let tag_scheme = self
            .0
            .has_query_operators
            .then_some(TagScheme::HourlySeries);
        self.add_till_with_scheme(name, tag_scheme, options).await
    }

    /// Like [`Self::add_till`]. Without `tag_scheme`, a new till scans.
    pub async fn add_till_with_scheme(
        &self,
        name: &Memo,
        tag_scheme: Option<TagScheme>,
        options: &PaymentOptions,
    ) -> Result<(TillEntry, TillKey)> {
        let till = self
            .spend_lock(name, tag_scheme, options, |tills, name| {
                let is_in_service =
                    find_newest_till(tills, name).is_ok_and(|till| till.retirement.is_none());
                Ok((!is_in_service).then_some(TillLock::Addition(tills.len() as u32)))
            })
            .await?;
        let account = &self.0.context.account;
        let added_ms = (till.addition).map_or(till.added_at_ms, |addition| addition.ledger_time_ms);
        let key = TillKey {
            shard: account.shard,
            secret: TillSecret::derive(&account.viewing_key, till.index),
            start_timestamp_ms: added_ms - added_ms % START_PRECISION_MS,
            retirement_nullifier: till.retirement_nullifier,
            tag_scheme: till.tag_scheme(),
            addition: Some(TillAddition {
                height: till.added_height,
                nullifier: derive_addition_nullifier(account, till.index),
            }),
        };
        Ok(((&till).into(), key))
    }

    /// Retires the till `name` for one fee, unless it is retired.
    pub async fn retire_till(&self, name: &Memo, options: &PaymentOptions) -> Result<TillEntry> {
        let till = self
            .spend_lock(name, None, options, |tills, name| {
                let till = find_newest_till(tills, name)?;
                Ok(till
                    .retirement
                    .is_none()
                    .then_some(TillLock::Retirement(till.index)))
            })
            .await?;
        Ok((&till).into())
    }

    /// Scans the whole ledger again if release 0.2.0 may have skipped payments to a retired till.
    pub async fn rescan_retired_tills(&self) -> Result<()> {
        self.read_tills().await?;
        let now_ms = self.0.backend.sync().await?.timestamp_ms;
        self.0
            .context
            .write_store(move |store| {
                let mut is_rescan_needed = false;
                for mut till in store.list_tills()? {
                    if let Some(retirement) = &mut till.retirement
                        && retirement.scan_end_ms < now_ms
                    {
                        retirement.scan_end_ms = u64::MAX;
                        store.write_till(&till)?;
                        is_rescan_needed = true;
                    }
                }
                if is_rescan_needed {
                    store.start_rescan()?;
                }
                Ok(())
            })
            .await?;
        self.0.backend.sync().await.map(drop)
    }

    async fn read_tills(&self) -> Result<Vec<Till>> {
        let context = &self.0.context;
        context.account.check_not_till()?;
        if context.account.is_light() {
            return Err(WalletError::LightUnsupported {
                limitation: "cannot have tills, because only a scan finds their sales; a shop with tills needs a scan wallet",
            });
        }
        context.read_store(|store| store.list_tills()).await
    }

    /// Spends the lock that `select_lock` returns, until a saved transaction of any copy of the
    /// wallet makes it return `None`. Returns the newest till with `name`.
    async fn spend_lock(
        &self,
        name: &Memo,
        tag_scheme: Option<TagScheme>,
        options: &PaymentOptions,
        select_lock: fn(&[Till], &Memo) -> Result<Option<TillLock>>,
    ) -> Result<Till> {
        let payer = self.0;
        self.read_tills().await?;
        payer.get_spending_key()?;
        if *name == Memo::default() {
            return Err(WalletError::from_invalid_argument(
                "the name of the till is empty",
            ));
        }
        payer.backend.sync_before_spend().await?;
        let (memo, allow_delay) = (name.clone(), options.allow_delay);
        let job: Job = Arc::new(move |store| {
            let (account, tills) = (store.account, store.list_tills()?);
            // Rule FENCE-4: a till is unknown only to a wallet that has the newest block.
            let lock =
                select_lock(&tills, &memo).or_else(|error| store.check_current().and(Err(error)));
            let Some(lock) = lock? else {
                // Another copy may have changed the till since a stale wallet's newest block.
                if !allow_delay {
                    store.check_current()?;
                }
                return Ok(Step::Skip);
            };
            // Rule TILL-6: a till that reads by tags sees no nullifier.
            let tag_key = match lock {
                TillLock::Retirement(index) => (tills[index as usize].tag_scheme()).map(|_| {
                    TillSecret::derive(&account.viewing_key, index).derive_retirement_tag_key()
                }),
                // Rule MOVE-6: a till knows no predecessor.
                TillLock::Addition(_) => store.check_inherited_orders_closed().map(|()| None)?,
            };
            let address = account.derive_address(derive_name_diversifier(account, tag_scheme));
            // The value makes the transaction spend a note even if the network has no fee.
            let output = PlannedOutput {
                memo: memo.clone(),
                tag_key,
                ..PlannedOutput::new(address, 1, OutputRole::Change)
            };
            let request = PaymentRequest::new(Operation::Private(vec![output]));
            plan_request(store, request, allow_delay, |due| {
                plan_till_change(store, due, lock)
            })
        });
        let mut conflicts = ConflictCounter::default();
        while let Some(proven) = payer.prove_job(&job, options, None).await? {
            conflicts.record_round(false)?;
            let id = payer.submit_transaction(proven, options).await?;
            match wait_until_saved(payer, &id, options).await {
                Err(WalletError::WaitTimeout { timeout, .. }) => {
                    return Err(WalletError::TransactionUnsaved {
                        detail: format!(
                            "the transaction that changes the till is still pending after timeout={timeout:?}"
                        ),
                    });
                }
                status => status?,
            };
        }
        find_newest_till(&self.read_tills().await?, name).cloned()
    }
}
