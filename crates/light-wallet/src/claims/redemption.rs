//! Rule CLAIM-4: restores the wallet of a code, and pays out its balance.
//!
//! Nothing is stored. Each call reads the code's history from the ledger, so it continues after a kill and
//! on any device, and two calls conflict on the code's head.

use std::sync::Arc;

use futures::{StreamExt, stream};
use serde::Serialize;
use shardnote_protocol::{amount::Amount, request::PaymentUri, text::Memo};
use shardnote_wallet_core::{
    Direction, ErrorKind, Operation, PaymentOptions, PaymentRequest, PaymentStatus, WaitTarget,
    Wallet,
    error::{Result, WalletError},
    payment::Payment,
    plan::plan_payment_output,
    store::{Store, format_redemption_memo},
};
use utoipa::ToSchema;

use super::{ClaimCode, ClaimEntry, ClaimSetId, ClaimStatus, Claims};
use crate::{LightBackend, ReadMethod, check_operator_count, initialize_store};

/// A round waits for another device's attempt, or loses to one.
const MAX_ROUND_COUNT: usize = 8;
/// A reclamation mostly waits for the network, so each core has this many.
const RECLAMATIONS_PER_CORE: usize = 4;

/// The result of [`Claims::redeem_code`]. The fields are the keys of its JSON form.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct Redemption {
    pub amount: Amount,
    /// Whether an earlier call or another device has redeemed the code into this wallet.
    pub repeated: bool,
}

/// What [`Claims::reclaim_codes`] has done. The fields are the keys of its JSON form.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
pub struct Reclamation {
    /// The codes that have returned to the issuer, earlier calls included.
    pub reclaimed_count: u64,
    pub reclaimed: Amount,
    /// The codes that their members have redeemed first.
    pub redeemed_count: u64,
}

pub(super) enum CodeState {
    /// It holds the amount, and one fee more unless the amount is 0.
    Open(Amount),
    InTransit(Payment),
    Spent(Payment),
}

/// Syncs the wallet of a code.
async fn fetch_code_state(wallet: &Wallet) -> Result<CodeState> {
    let is_stale = wallet.sync().await?.is_stale;
    let payments = wallet.list_payments().await?;
    let is_funded = !payments.is_empty();
    let spend = (payments.into_iter())
        .find(|payment| payment.direction == Direction::Outgoing && payment.status.is_live());
    match spend {
        Some(payment) if payment.status == PaymentStatus::Settled => Ok(CodeState::Spent(payment)),
        Some(payment) => Ok(CodeState::InTransit(payment)),
        None if is_stale => Err(wallet.context().account.build_stale_error()),
        None if !is_funded => Err(WalletError::UnknownClaim),
        None => {
            let balance = wallet.get_balance().await?.private.0;
            Ok(CodeState::Open(Amount(
                balance.saturating_sub(wallet.genesis().fee.0),
            )))
        }
    }
}

impl Claims<'_> {
    /// Pays the balance of `code` to this wallet, and waits until that is settled. Repeat the call after
    /// an error, on any device.
    pub async fn redeem_code(
        &self,
        code: &ClaimCode,
        options: &PaymentOptions,
    ) -> Result<Redemption> {
        self.wallet.context().account.check_not_till()?;
        // A restored wallet issues no request before that, and the code's shard may be a new one.
        self.wallet.sync().await?;
        let issue_request = async || Ok(self.wallet.generate_request().await?.0);
        // Rule PRIV-3: the wait is the same on the issuer's shard, where a saved payment is settled.
        (self.empty_code(code, issue_request, WaitTarget::Settled, options)).await
    }

    /// Returns the codes of `references` to the issuer, or else all that are not redeemed. Each takes one
    /// transaction, whose fee the code holds. Repeat the call after an error.
    pub async fn reclaim_codes(
        &self,
        id: &ClaimSetId,
        references: Option<&[Memo]>,
        options: &PaymentOptions,
        mut on_progress: impl FnMut(&Reclamation),
    ) -> Result<Reclamation> {
        self.sync_issuer().await?;
        let mut result = Reclamation::default();
        if let Some(references) = references {
            let mut entries = Vec::new();
            for reference in std::collections::BTreeSet::from_iter(references) {
                entries.push(self.read_entry(id, reference).await?);
            }
            self.reclaim_entries(id, entries, options, &mut result)
                .await?;
            return Ok(result);
        }
        let mut page_index = 0;
        while let Some(entries) = self.read_page(id, page_index).await? {
            self.reclaim_entries(id, entries, options, &mut result)
                .await?;
            on_progress(&result);
            page_index += 1;
        }
        Ok(result)
    }

    /// A failure delays no other code of `entries`.
    async fn reclaim_entries(
        &self,
        id: &ClaimSetId,
        entries: Vec<ClaimEntry>,
        options: &PaymentOptions,
        result: &mut Reclamation,
    ) -> Result<()> {
        let (due_entries, finished_entries): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| match entry.status {
                ClaimStatus::Open => entry.value.0 > 0,
                status => status == ClaimStatus::InTransit,
            });
        for entry in finished_entries {
            match entry.status {
                ClaimStatus::Reclaimed => result.add_code(entry.value),
                status => result.redeemed_count += u64::from(status == ClaimStatus::Redeemed),
            }
        }
        let mut reclamations = Vec::new();
        for code in self.derive_codes(id, &due_entries).await? {
            reclamations.push(async move {
                // A wallet that has moved issues no request, but forwards what its addresses receive.
                let issue_request = async || Ok(self.wallet.generate_address().into());
                // Every code is on the issuer's shard, so the payment is settled once it is saved.
                (self.empty_code(&code, issue_request, WaitTarget::Saved, options)).await
            });
        }
        let concurrent_count = RECLAMATIONS_PER_CORE * self.wallet.parallelism();
        let mut outcomes = stream::iter(reclamations).buffer_unordered(concurrent_count);
        let mut first_error = None;
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(redemption) => result.add_code(redemption.amount),
                Err(WalletError::ClaimSpent { .. }) => result.redeemed_count += 1,
                Err(error) if error.is_gateway_failure() => return Err(error),
                Err(error) => _ = first_error.get_or_insert(error),
            }
        }
        first_error.map_or(Ok(()), Err)
    }

    /// Restores the wallet of `code` by queries. It scans if the network has too few operators for those, or
    /// if they fail in a scan wallet, which needs only one gateway.
    pub(super) async fn restore_code(&self, code: &ClaimCode) -> Result<(Wallet, CodeState)> {
        if check_operator_count(self.network).is_ok() {
            let wallet = self.open_code(code, ReadMethod::Query).await?;
            match fetch_code_state(&wallet).await {
                Err(error) if error.is_gateway_failure() && !self.wallet.is_light() => {}
                state => return Ok((wallet, state?)),
            }
        }
        let wallet = self.open_code(code, ReadMethod::Scan).await?;
        let state = fetch_code_state(&wallet).await?;
        Ok((wallet, state))
    }

    async fn open_code(&self, code: &ClaimCode, method: ReadMethod) -> Result<Wallet> {
        let wallet = self.wallet.open_temporary_wallet(
            (code.derive_wallet_secret(), code.shard),
            (self.network.clone(), (self.create_storage)()?),
            move |store: &Store| initialize_store(store, method),
            |unlocked| Arc::new(LightBackend::new(unlocked, None)),
        );
        wallet.await
    }

    pub(super) fn is_paid_to_wallet(&self, payment: &Payment) -> bool {
        let account = &self.wallet.context().account;
        (payment.address()).is_some_and(|address| account.owns_address(address))
    }

    async fn empty_code<F: Future<Output = Result<PaymentUri>>>(
        &self,
        code: &ClaimCode,
        issue_request: impl Fn() -> F,
        wait_target: WaitTarget,
        options: &PaymentOptions,
    ) -> Result<Redemption> {
        let (wallet, first_state) = self.restore_code(code).await?;
        let mut first_state = Some(first_state);
        let options = PaymentOptions {
            wait_target: WaitTarget::Settled,
            ..options.clone()
        };
        for _ in 0..MAX_ROUND_COUNT {
            let state = match first_state.take() {
                Some(state) => state,
                None => fetch_code_state(&wallet).await?,
            };
            let amount = match state {
                CodeState::Spent(payment) if self.is_paid_to_wallet(&payment) => {
                    return Ok(Redemption {
                        amount: Amount(payment.amount),
                        repeated: true,
                    });
                }
                CodeState::Spent(Payment { timestamp_ms, .. }) => {
                    return Err(WalletError::ClaimSpent { timestamp_ms });
                }
                CodeState::InTransit(payment) => {
                    let status = wallet.wait_for_payment(&payment.id, &options).await;
                    status.map_err(remove_payment_id)?;
                    continue;
                }
                CodeState::Open(Amount(0)) => {
                    let fee = wallet.genesis().fee;
                    return Err(WalletError::InsufficientPrivateFunds { fee });
                }
                CodeState::Open(amount) => amount,
            };
            let payee = issue_request().await?;
            let memo =
                format_redemption_memo(&self.wallet.context().account, payee.address.diversifier);
            let output = plan_payment_output(&payee, amount.0, &memo)?;
            let request = PaymentRequest::new(Operation::Private(vec![output]));
            let options = PaymentOptions {
                wait_target,
                ..options.clone()
            };
            match wallet.pay(&request, &options).await {
                Ok(outcome) if outcome.status == PaymentStatus::Settled => {
                    let repeated = false;
                    return Ok(Redemption { amount, repeated });
                }
                Ok(outcome) if outcome.status == PaymentStatus::Refunded => {
                    return Err(WalletError::ClaimRefunded);
                }
                Ok(_) => {}
                // Another device has spent the head first.
                Err(error) if error.kind() == ErrorKind::InsufficientFunds => {}
                Err(error) => return Err(remove_payment_id(error)),
            }
        }
        Err(WalletError::ReservationLost)
    }
}

impl Reclamation {
    fn add_code(&mut self, amount: Amount) {
        self.reclaimed_count += 1;
        self.reclaimed.0 += amount.0;
    }
}

/// The id of a code's payment means nothing to the user, who repeats the redemption.
fn remove_payment_id(error: WalletError) -> WalletError {
    match error.unfinished_payment() {
        Some((_, status)) => WalletError::TransactionUnsaved {
            detail: format!(
                "the payment of the claim code has status={status}, and can still arrive; keep the code, and repeat the command"
            ),
        },
        None => error,
    }
}
