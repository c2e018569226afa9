//! Wallets without a passphrase inside a devnet's directory, and the treasury that funds them.

use std::{
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use shardnote_command::files::{lock_file, read_text};
use shardnote_protocol::{
    address::Address, chain::ShardId, keys::Mnemonic, request::PaymentUri, text::Memo,
    transaction::Transaction,
};
use shardnote_wallet::{
    Direction, KeyDerivation, Operation, Payment, PaymentEvent, PaymentIdOrigin, PaymentOptions,
    PaymentOutcome, PaymentRequest, PaymentStatus, WaitTarget, Wallet, WalletOptions, WalletSetup,
};
use zeroize::Zeroizing;

use super::{Devnet, TREASURY_BALANCE, TREASURY_SHARD, layout::TREASURY_MNEMONIC_PATH};

/// The passphrase of the wallets that a devnet creates.
pub const WALLET_PASSPHRASE: &str = "devnet";
const TREASURY_WALLET_PATH: &str = "treasury/wallet";
const TREASURY_LOCK_PATH: &str = "treasury/lock";
const SHIELD_PAYMENT_ID: &str = "opening-balance";
/// How long after the payer has seen a payment settled its payee may take to see it.
const RECEIPT_TIMEOUT_EPOCH_COUNT: u32 = 30;

/// The steps of one settled payment, as its two wallets observed them.
pub struct PaymentTimeline {
    pub transaction: Arc<Transaction>,
    pub started_at: Instant,
    /// When the proof was complete and the first submission began.
    pub submitted_at: Instant,
    /// When the payer had verified the block that holds the transaction.
    pub saved_at: Instant,
    /// The height of that block.
    pub saved_height: u64,
    /// When the payee had verified the block that makes the note spendable.
    pub received_at: Instant,
    /// The entry of the payee's history.
    pub receipt: Payment,
}

impl Devnet {
    /// Creates the wallet `wallets/NAME` on `shard`, with [`WALLET_PASSPHRASE`].
    pub async fn create_wallet(
        &self,
        name: &str,
        shard: ShardId,
        options: WalletOptions,
    ) -> Result<Wallet> {
        let setup = self.build_wallet_setup(self.get_wallet_directory(name), shard);
        Ok(Wallet::create(&setup, WALLET_PASSPHRASE, options).await?.0)
    }

    /// Opens the treasury. The first call shields the opening balance; others wait for it.
    pub async fn open_treasury(&self, options: WalletOptions) -> Result<Wallet> {
        let lock_path = self.directory.join(TREASURY_LOCK_PATH);
        let _lock = tokio::task::spawn_blocking(move || lock_file(&lock_path)).await??;
        let setup =
            self.build_wallet_setup(self.directory.join(TREASURY_WALLET_PATH), TREASURY_SHARD);
        let treasury = if Wallet::exists(&setup.directory) {
            Wallet::open(&setup.directory, WALLET_PASSPHRASE, options).await?
        } else {
            let phrase = Zeroizing::new(read_text(&self.directory.join(TREASURY_MNEMONIC_PATH))?);
            Wallet::restore(
                &setup,
                &Mnemonic::parse(&phrase)?,
                WALLET_PASSPHRASE,
                options,
            )
            .await?
        };
        let shield = PaymentRequest {
            id: SHIELD_PAYMENT_ID.parse()?,
            id_origin: PaymentIdOrigin::Chosen,
            operation: Operation::Shield {
                amount: TREASURY_BALANCE
                    .0
                    .saturating_sub(self.network.genesis.fee.0),
            },
        };
        let status = treasury.pay(&shield, &wait_until_saved()).await?.status;
        ensure!(
            status.is_live(),
            "shielding the treasury's opening balance ended with status={status}"
        );
        Ok(treasury)
    }

    /// Returns the directory of the wallet that [`Self::create_wallet`] created as `name`.
    pub fn get_wallet_directory(&self, name: &str) -> PathBuf {
        self.directory.join("wallets").join(name)
    }

    fn build_wallet_setup(&self, directory: PathBuf, shard: ShardId) -> WalletSetup {
        WalletSetup {
            key_derivation: KeyDerivation::Minimal,
            allow_benchmark_network: true,
            ..WalletSetup::new(directory, self.network_file(), shard)
        }
    }
}

/// Pays `amount` minor units to an address or a request, and waits until it is settled.
pub async fn pay_address(
    payer: &Wallet,
    payee: impl Into<PaymentUri>,
    amount: u64,
) -> Result<PaymentOutcome> {
    let request = PaymentRequest::new(Operation::Private(vec![payee.into().plan_output(amount)]));
    let outcome = payer.pay(&request, &PaymentOptions::default()).await?;
    let status = outcome.status;
    ensure!(
        status == PaymentStatus::Settled,
        "the payment ended with status={status}"
    );
    Ok(outcome)
}

/// Pays a fresh address of `payee`, and follows both wallets until `payee` can spend the money.
pub async fn trace_payment(
    payer: &Wallet,
    payee: &Wallet,
    amount: u64,
    memo: Memo,
) -> Result<PaymentTimeline> {
    let started_at = Instant::now();
    let address = payee.generate_address();
    let request = PaymentRequest::new(Operation::from_payee(address.clone(), amount, memo));
    let events = Arc::new(Mutex::new(Vec::new()));
    let recorded_events = Arc::clone(&events);
    let options = PaymentOptions {
        on_event: Some(Arc::new(move |event| {
            let mut events = recorded_events.lock().expect("no holder panics");
            events.push((Instant::now(), event));
        })),
        ..wait_until_saved()
    };
    let timing = payer.genesis().timing;
    let timeout = Duration::from_millis(timing.refund_timeout_ms)
        + Duration::from_millis(timing.epoch_ms) * RECEIPT_TIMEOUT_EPOCH_COUNT;
    let receipt = wait_for_receipt(payee, address);
    let payment = async {
        let status = payer.pay(&request, &options).await?.status;
        ensure!(status.is_live(), "the payment ended with status={status}");
        Ok(())
    };
    // The payee follows its shard from the start, so that its time includes no catching up.
    let (mut receipt, mut payment) = (Box::pin(receipt), Box::pin(payment));
    let (received_at, receipt) = tokio::select! {
        received = &mut receipt => payment.await.and(received)?,
        saved = &mut payment => {
            saved?;
            tokio::time::timeout(timeout, receipt).await.with_context(|| {
                format!("the payee has not received a saved payment after timeout={timeout:?}")
            })??
        }
    };

    let (mut submission, mut saving) = (None, None);
    for (time, event) in events.lock().expect("no holder panics").drain(..) {
        match event {
            PaymentEvent::Submitted(transaction) => submission = Some((time, transaction)),
            PaymentEvent::Saved { height } => saving = Some((time, height)),
            _ => {}
        }
    }
    let ((submitted_at, transaction), (saved_at, saved_height)) =
        (submission.zip(saving)).context("the payer did not report each step of the payment")?;
    Ok(PaymentTimeline {
        transaction,
        started_at,
        submitted_at,
        saved_at,
        saved_height,
        received_at,
        receipt,
    })
}

async fn wait_for_receipt(payee: &Wallet, address: Address) -> Result<(Instant, Payment)> {
    let expected_payee = Some(shardnote_wallet::Payee::Private(address));
    loop {
        payee.poll_chain().await?;
        let receipt = payee.list_payments().await?.into_iter().find(|payment| {
            (payment.direction, payment.status) == (Direction::Incoming, PaymentStatus::Settled)
                && payment.payee == expected_payee
        });
        if let Some(receipt) = receipt {
            return Ok((Instant::now(), receipt));
        }
    }
}

fn wait_until_saved() -> PaymentOptions {
    PaymentOptions {
        wait_target: WaitTarget::Saved,
        ..PaymentOptions::default()
    }
}
