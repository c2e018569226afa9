//! Moves a wallet's money to a successor: on another shard, or under a mnemonic that a thief lacks.
//!
//! A move has no progress record. Each call compares the two wallets and does what is missing, so it
//! resumes after a kill and forwards later income. `docs/moving.md` describes it.

mod forward;
mod sources;
mod wages;

use std::collections::BTreeSet;

use shardnote_protocol::{
    amount::Amount,
    chain::ShardId,
    digest::derive_secret,
    keys::{Mnemonic, WalletKind, WalletProfile},
    request::{PaymentUri, get_tag_period},
    text::PaymentId,
};

pub use self::{
    sources::IncomeSource,
    wages::{RefundedWages, RepaidWage},
};
use crate::{
    Wallet,
    account::check_shard,
    error::{Result, WalletError},
    payment::Payment,
    spend::{Payer, PaymentOptions, finish_pending_transactions},
    status::{PaymentState, PaymentStatus},
    store::{MoveState, Store, Successor},
};

/// The result of [`Moves::continue_move`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct MoveReport {
    /// What all calls together have paid to the successor.
    pub moved: Amount,
    /// What the moves of any copy, a thief's included, have paid to other wallets.
    pub moved_elsewhere: Amount,
    /// The inherited ids and invoices that the ledger lacks, because the successor has lacked the fee for
    /// saving them. The next call tries again.
    pub unsaved_id_count: u64,
    /// Rule MOVE-5: whether the ledger shows the move to every copy of both wallets. Otherwise no fee
    /// could be paid, and the two are still independent wallets.
    pub has_moved: bool,
}

shardnote_protocol::impl_redacted_debug!(MoveReport);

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
        if finish_pending_transactions(payer, options).await?.is_stale && !options.allow_delay {
            return Err(payer.context.account.build_stale_error());
        }
        // The sync has shown any configuration that adds the shard.
        check_shard(self.0.genesis(), shard)?;
        let first_day = payer.context.write_store(move |store| {
            if store.read_move_state()?.is_none()
                && let Some(id) = list_unfinished_payrolls(store)?.first()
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
        if derived_first_day.is_none()
            && successor.moves().read_state().await?.is_some()
            && self
                .sum_moved_amounts(|payment| is_paid_to(payment, successor))
                .await?
                .0
                == 0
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
        forward::hand_over_ids(payer, successor.payer()).await?;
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
        // A successor that has moved to a new mnemonic may be stolen.
        let successor_state = successor.moves().read_state().await?;
        if successor_state.is_some_and(|state| state.derived_first_day.is_none()) {
            return Err(build_moved_successor_error());
        }
        let successor_payer = successor.payer();
        forward::forward_money(self.0, successor_payer, &target, options).await?;
        let is_inherited = forward::complete_inheritance(self.0.payer(), successor_payer).await?;
        let unsaved_id_count = forward::save_inherited_ids(successor_payer, options).await?;
        let is_paid_elsewhere = |payment: &Payment| {
            payment.address().is_some()
                && !is_paid_to(payment, successor)
                && !is_paid_to(payment, self.0)
        };
        let moved = (self.sum_moved_amounts(|payment| is_paid_to(payment, successor))).await?;
        Ok(MoveReport {
            moved,
            has_moved: is_inherited && (moved.0 > 0 || unsaved_id_count == 0),
            moved_elsewhere: self.sum_moved_amounts(is_paid_elsewhere).await?,
            unsaved_id_count,
        })
    }

    /// Returns the standing requests and addresses whose payers need a new one, as of the last sync.
    pub async fn list_income_sources(&self) -> Result<Vec<IncomeSource>> {
        (self
            .0
            .payer()
            .context
            .read_store(sources::list_income_sources))
        .await
    }

    /// Returns the payrolls with a refunded or unsent wage, as of the last sync. Neither wallet continues
    /// them after a move, so the successor must pay those wages, and no others, under a new id.
    pub async fn list_unfinished_payrolls(&self) -> Result<BTreeSet<PaymentId>> {
        (self.0.payer().context.read_store(list_unfinished_payrolls)).await
    }

    /// Compares the wages that were refunded to this wallet with the payments of `successor`, as of the
    /// last sync of each.
    pub async fn list_refunded_wages(&self, successor: &Wallet) -> Result<RefundedWages> {
        wages::list_refunded_wages(self.0.payer(), successor.payer()).await
    }

    /// Rule MOVE-6: states that neither this directory nor a new till will be given an order id of a
    /// wallet that has moved to this one, as of the last sync.
    pub async fn close_inherited_orders(&self) -> Result<()> {
        let context = &self.0.payer().context;
        (context.write_store(|store| store.close_inherited_orders())).await
    }

    async fn sum_moved_amounts(&self, is_counted: impl Fn(&Payment) -> bool) -> Result<Amount> {
        let payments = self
            .0
            .payer()
            .context
            .read_store(|store| store.list_move_payments());
        let amounts = (payments.await?.into_iter())
            .map(|(_, payment)| payment)
            .filter(|payment| payment.status == PaymentStatus::Settled && is_counted(payment))
            .map(|payment| payment.amount);
        Ok(Amount(amounts.sum()))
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

fn is_paid_to(payment: &Payment, wallet: &Wallet) -> bool {
    (payment.address()).is_some_and(|address| wallet.payer().context.account.owns_address(address))
}

fn build_moved_successor_error() -> WalletError {
    WalletError::from_invalid_argument(
        "the new wallet has itself moved; move this wallet to the newest one",
    )
}

fn list_unfinished_payrolls(store: &Store) -> Result<BTreeSet<PaymentId>> {
    let mut wages = store.list_payments()?;
    wages.retain(Payment::is_wage);
    let mut unfinished_ids = BTreeSet::from_iter(
        store
            .list_unpaid_wages()?
            .into_iter()
            .map(|(wage, _)| wage.id),
    );
    for id in BTreeSet::from_iter(wages.into_iter().map(|wage| wage.id)) {
        let state = store.read_payroll_state(&id, false)?;
        if matches!(
            state,
            Some(PaymentState::Incomplete | PaymentState::Conflict)
        ) {
            unfinished_ids.insert(id);
        }
    }
    Ok(unfinished_ids)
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
