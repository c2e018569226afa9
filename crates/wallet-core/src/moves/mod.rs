//! Moves a wallet's money to a successor: on another shard, or under a mnemonic that a thief lacks.
//!
//! A move has no progress record. Each call compares the two wallets and does what is missing, so it
//! resumes after a kill and forwards later income. `docs/moving.md` describes it.

mod fee;
mod forward;
mod report;
mod sources;
mod wages;

use std::sync::Arc;

use shardnote_protocol::{
    chain::ShardId,
    digest::derive_secret,
    keys::{Mnemonic, WalletKind, WalletProfile},
    request::{PaymentUri, get_tag_period},
};

pub use self::{
    report::{MoveOutflow, MoveReport, OtherPayment},
    sources::IncomeSource,
    wages::RepaidWage,
};
use crate::{
    Wallet,
    account::check_shard,
    error::{Result, WalletError},
    fence::PassedFence,
    payroll::EmployeeAddresses,
    spend::{Payer, PaymentOptions},
    store::{MoveState, Store, Successor},
};

/// The calls of the wallet that moves.
pub struct Moves<'a>(pub(crate) &'a Wallet);

impl Moves<'_> {
    /// Returns `None` unless this copy, or another as of the last sync, has moved the wallet.
    pub async fn read_state(&self) -> Result<Option<MoveState>> {
        (self
            .0
            .payer()
            .context
            .read_store(|store| store.read_move_state()))
        .await
    }

    /// Tells whether [`Self::start_move`] has chosen `wallet` in this directory.
    pub async fn is_successor(&self, wallet: &Wallet) -> Result<bool> {
        Ok(self.find_successor(wallet).await?.is_some())
    }

    /// Returns the standing request to which this directory forwards money for `successor`, if any.
    pub async fn read_successor_request(&self, successor: &Wallet) -> Result<Option<PaymentUri>> {
        Ok((self.find_successor(successor).await?).map(|successor| successor.request))
    }

    /// Rule MOVE-2: syncs, and returns the mnemonic of the successor on `shard`, which every copy derives.
    /// Whoever has this wallet's mnemonic can spend the money of that successor.
    pub async fn derive_successor(
        &self,
        shard: ShardId,
        options: &PaymentOptions,
    ) -> Result<Mnemonic> {
        let payer = self.0.payer();
        payer.get_spending_key()?;
        if shard == self.0.shard() {
            let detail = format!("the wallet is already on shard={shard}");
            return Err(WalletError::from_invalid_argument(detail));
        }
        let _lease = payer.lock_payroll()?;
        forward::sync_past_fence(payer, options).await?;
        // The sync has shown any configuration that adds the shard.
        check_shard(self.0.genesis(), shard)?;
        let first_day = payer.context.write_store(move |store| {
            if store.read_move_state()?.is_none()
                && let Some(id) = store.list_unfinished_payrolls()?.first()
            {
                return Err(WalletError::from_invalid_argument(format!(
                    "payroll \"{id}\" has unpaid wages; finish or cancel it before the move"
                )));
            }
            // An earlier successor may hold money, so its mnemonic stays available after any later move.
            if let Some(first_day) = store.read_successor_day(shard)? {
                return Ok(first_day);
            }
            let day = get_tag_period(store.read_cursor()?.ledger_time_ms());
            let first_day = u16::try_from(day.saturating_sub(1)).unwrap_or(u16::MAX);
            store.check_move_allowed(MoveState {
                shard,
                derived_first_day: Some(first_day),
            })?;
            store
                .write_successor_day(shard, first_day)
                .map(|()| first_day)
        });
        derive_mnemonic(payer, shard, first_day.await?)
    }

    /// Rule MOVE-1: makes `successor` the only payee of this directory, without a request. `mnemonic`
    /// must be that of `successor`, which shows that the user has it before any money moves.
    pub async fn start_move(&self, successor: &Wallet, mnemonic: &Mnemonic) -> Result<()> {
        let payer = self.0.payer();
        payer.get_spending_key()?;
        successor.payer().get_spending_key()?;
        for (is_refused, detail) in [
            (
                successor.genesis().id() != self.0.genesis().id(),
                "the new wallet belongs to another network",
            ),
            (
                successor.viewing_key() == self.0.viewing_key(),
                "the new wallet has the keys of the old one",
            ),
            (
                mnemonic.derive_spending_key().viewing_key() != successor.viewing_key(),
                "the mnemonic is not that of the new wallet, so nothing was moved",
            ),
        ] {
            if is_refused {
                return Err(WalletError::from_invalid_argument(detail));
            }
        }
        if self.is_successor(successor).await? {
            return Ok(());
        }
        let shard = successor.shard();
        let mut derived_first_day = mnemonic.decode_profile().map(|profile| profile.first_day);
        if let Some(first_day) = derived_first_day
            && derive_mnemonic(payer, shard, first_day)?.to_phrase() != mnemonic.to_phrase()
        {
            derived_first_day = None;
        }
        // Two wallets that forward to each other would spend all their money on fees.
        let account = Arc::clone(&successor.context().account);
        let moved =
            (payer.context).read_store(move |store| report::sum_moved_amounts(store, &account));
        if derived_first_day.is_none()
            && successor.moves().read_state().await?.is_some()
            && moved.await?.0 == 0
        {
            return Err(build_moved_successor_error());
        }
        let state = MoveState {
            shard,
            derived_first_day,
        };
        (payer
            .context
            .read_store(move |store| store.check_move_allowed(state)))
        .await?;
        let inheritance = payer
            .context
            .read_store(|store| store.read_inheritance())
            .await?;
        (successor
            .context()
            .write_store(move |store| store.insert_inheritance(&inheritance, state)))
        .await?;
        let successor = Successor {
            state,
            request: successor.issue_standing_request().await?.0,
        };
        (payer
            .context
            .write_store(move |store| store.write_successor(&successor)))
        .await
    }

    /// Pays `successor` all that the wallet holds, and makes it refuse the wallet's ids. Call it again
    /// after an error or a kill, and whenever income may have arrived.
    pub async fn continue_move(
        &self,
        successor: &Wallet,
        options: &PaymentOptions,
    ) -> Result<MoveReport> {
        let target = self.find_successor(successor).await?.ok_or_else(|| {
            WalletError::from_invalid_argument(
                "this directory has started no move to the new wallet",
            )
        })?;
        let (payer, successor_payer) = (self.0.payer(), successor.payer());
        (payer.context.write_store(|store| store.record_move_start())).await?;
        let forwarding = async {
            let fence = forward::sync_past_fence(successor_payer, options).await?;
            (successor
                .context()
                .read_store(move |store| check_successor(store, &fence)))
            .await?;
            forward::forward_money(self.0, successor_payer, &target, options).await?;
            if fee::supply_missing_fee(self.0, successor, options).await? {
                forward::forward_money(self.0, successor_payer, &target, options).await?;
            }
            Ok::<_, WalletError>(())
        };
        let result = forwarding.await;
        let is_forwarded = result.is_ok();
        let deactivation = payer.context.write_store(move |store| {
            store.deactivate_unused_successor()?;
            if is_forwarded {
                store.record_missing_fee()?;
            }
            Ok(())
        });
        result.and(deactivation.await)?;
        let employees = payer
            .context
            .read_store(EmployeeAddresses::read_newest)
            .await?;
        (successor
            .context()
            .write_store(move |store| employees.write_inherited(store)))
        .await?;
        let is_inherited = forward::complete_inheritance(payer, successor_payer, options).await?;
        forward::save_inherited_ids(successor_payer, options).await?;
        report::read_report(payer, successor_payer, is_inherited).await
    }

    /// Returns what other copies have taken as of the last sync, also before this directory has moved.
    pub async fn read_outflow(&self, successor: Option<&Wallet>) -> Result<MoveOutflow> {
        let successor = successor.map(|wallet| Arc::clone(&wallet.context().account));
        let read = move |store: &Store| report::read_outflow(store, successor.as_deref());
        self.0.context().read_store(read).await
    }

    /// Rule MOVE-5: states, for one fee, that no wallet will complete a move to this one that has not
    /// ended, so that every copy pays ids and invoices again. Tells whether the ledger has the statement.
    pub async fn close_incomplete_moves(&self, options: &PaymentOptions) -> Result<bool> {
        let payer = self.0.payer();
        payer.context.account.check_not_till()?;
        payer.get_spending_key()?;
        forward::sync_past_fence(payer, options).await?;
        (payer
            .context
            .write_store(|store| store.close_incomplete_moves()))
        .await?;
        Ok(forward::save_inherited_ids(payer, options).await? == 0)
    }

    /// Rule MOVE-6: states that neither this directory nor a new till will be given an order id of a
    /// wallet that has moved to this one, as of the last sync.
    pub async fn close_inherited_orders(&self) -> Result<()> {
        let context = &self.0.payer().context;
        (context.write_store(|store| store.close_inherited_orders())).await
    }

    async fn find_successor(&self, wallet: &Wallet) -> Result<Option<Successor>> {
        let successor = self
            .0
            .payer()
            .context
            .read_store(|store| store.read_successor());
        let account = &wallet.payer().context.account;
        Ok((successor.await?).filter(|successor| account.owns_address(&successor.request.address)))
    }
}

/// Refuses a successor that any of its copies has moved to a new mnemonic, because it may be stolen.
fn check_successor(store: &Store, _: &PassedFence) -> Result<()> {
    match store.read_move_state()? {
        Some(state) if state.derived_first_day.is_none() => Err(build_moved_successor_error()),
        _ => Ok(()),
    }
}

fn build_moved_successor_error() -> WalletError {
    WalletError::from_invalid_argument(
        "the new wallet has itself moved; move this wallet to the newest one",
    )
}

fn derive_mnemonic(payer: &Payer, shard: ShardId, first_day: u16) -> Result<Mnemonic> {
    let secret = zeroize::Zeroizing::new(
        payer
            .get_spending_key()?
            .spend_authority_secret()
            .to_bytes(),
    );
    let parts: [&[u8]; 3] = [&*secret, &[shard.0], &first_day.to_be_bytes()];
    let kind = match payer.context.account.is_light() {
        true => WalletKind::Light,
        false => WalletKind::Scan,
    };
    Ok(Mnemonic::from_profile(
        WalletProfile {
            kind,
            shard,
            first_day,
        },
        derive_secret("shardnote 4 successor mnemonic", &parts),
    ))
}
