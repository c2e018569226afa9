//! The calls that issue, list and watch invoices and the standing requests of regular payers.

use std::time::Duration;

use futures::future::abortable;
use serde::Serialize;
use shardnote_light_wallet::{Payer, PayerDirectory, claims::REDEMPTION_MEMO, select_name_inputs};
use shardnote_protocol::{
    address::Address,
    request::{RequestKind, TAG_PERIOD_MS},
    text::PaymentId,
};
use shardnote_wallet_core::{
    Direction, RequestTerms, WalletError, error::Result as WalletResult, generate_payment_id,
    store::Store,
};
use wasm_bindgen::prelude::*;

use crate::{
    error::{Result, convert_to_js},
    wallet::{WebWallet, parse_memo},
};

/// A standing request. `web/src/wallet/types.ts` declares the same fields.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct PayerEntry {
    number: u16,
    name: Option<String>,
    /// Whether it is the request to which a move forwards money. The old words reveal it.
    pub is_old_wallet: bool,
    uri: String,
    linkable: bool,
}

/// Returns a name that no member can type, because it is a control character.
pub fn create_old_wallet_name() -> PaymentId {
    PaymentId::from_bytes(std::array::from_fn(|index| u8::from(index == 0)))
}

impl PayerEntry {
    pub fn new(store: &Store, payer: Payer) -> WalletResult<Self> {
        Ok(Self {
            number: payer.index,
            is_old_wallet: payer.name == Some(create_old_wallet_name()),
            name: payer.name.map(|name| name.to_string()),
            uri: payer.request.to_uri(store.account.genesis.id()),
            linkable: store.has_shared_tag_key(&payer.request.address)?,
        })
    }
}

/// Tells whether the wallet has issued the request of `payer` to redeem a claim code. A request that has
/// a name or another payment is in use as a payer's.
pub fn is_claim_request(store: &Store, payer: &Payer) -> WalletResult<bool> {
    if payer.name.is_some() {
        return Ok(false);
    }
    let payments = store.list_live_payments(&payer.request.address, Direction::Incoming)?;
    Ok(matches!(&payments[..], [payment] if payment.memo.to_string().starts_with(REDEMPTION_MEMO)))
}

/// Returns the requests that the member may share.
pub fn list_shareable_payers(store: &Store) -> WalletResult<Vec<Payer>> {
    let mut payers = Vec::new();
    for payer in PayerDirectory::read(store)?.list_payers(store)? {
        if payer.name != Some(create_old_wallet_name()) && !is_claim_request(store, &payer)? {
            payers.push(payer);
        }
    }
    Ok(payers)
}

fn list_payers(store: &Store) -> WalletResult<Vec<PayerEntry>> {
    let payers = list_shareable_payers(store)?.into_iter();
    payers.map(|payer| PayerEntry::new(store, payer)).collect()
}

/// Returns the unpaid invoices that are open or have expired within a day, newest first.
fn list_unpaid_ids(store: &Store) -> WalletResult<Vec<PaymentId>> {
    let min_expiry_ms = store
        .read_cursor()?
        .timestamp_ms()
        .saturating_sub(TAG_PERIOD_MS);
    let mut ids = Vec::new();
    for (id, request) in store.list_requests()?.into_iter().rev() {
        if request.kind == RequestKind::Invoice
            && request.expires_at_ms > Some(min_expiry_ms)
            && store
                .list_live_payments(&request.address, Direction::Incoming)?
                .is_empty()
        {
            ids.push(id);
        }
    }
    Ok(ids)
}

impl WebWallet {
    pub(crate) async fn write_payer_name(&self, address: Address, name: PaymentId) -> Result<()> {
        let write =
            move |store: &Store| PayerDirectory::read(store)?.write_name(store, &address, &name);
        Ok(self.context.write_store(write).await?)
    }

    async fn find_payer_uri(&self, name: &PaymentId) -> Result<Option<String>> {
        let payers = self.context.read_store(list_payers).await?;
        let name = Some(name.to_string());
        let payer = payers.into_iter().find(|payer| payer.name == name);
        Ok(payer.map(|payer| payer.uri))
    }

    async fn count_unsaved_names(&self) -> Result<usize> {
        let read = |store: &Store| Ok(PayerDirectory::read(store)?.count_unsaved_names());
        Ok(self.context.read_store(read).await?)
    }
}

#[wasm_bindgen]
impl WebWallet {
    #[wasm_bindgen(js_name = createInvoice)]
    pub async fn create_invoice(
        &self,
        amount: &str,
        memo: &str,
        lifetime_seconds: u32,
    ) -> Result<JsValue> {
        let terms = RequestTerms {
            id: generate_payment_id(),
            kind: RequestKind::Invoice,
            amount: Some(amount.parse()?),
            memo: parse_memo(memo)?,
            lifetime: Some(Duration::from_secs(lifetime_seconds.into()).into()),
        };
        Ok(convert_to_js(&self.wallet.create_new_sale(terms).await?))
    }

    #[wasm_bindgen(js_name = getInvoice)]
    pub async fn get_invoice(&self, id: &str) -> Result<JsValue> {
        Ok(convert_to_js(&self.wallet.get_request(id.parse()?).await?))
    }

    #[wasm_bindgen(js_name = listUnpaidInvoices)]
    pub async fn list_unpaid_invoices(&self) -> Result<JsValue> {
        let mut invoices = Vec::new();
        for id in self.context.read_store(list_unpaid_ids).await? {
            invoices.push(self.wallet.get_request(id).await?);
        }
        Ok(convert_to_js(&invoices))
    }

    /// Stores the certified payments of the invoice `id` for `epoch_count` epochs, or until
    /// [`Self::stop_watch`].
    #[wasm_bindgen(js_name = watchInvoice)]
    pub async fn watch_invoice(&self, id: &str, epoch_count: u32) -> Result<()> {
        let duration = self.context.get_epoch_duration(epoch_count);
        let watch = (self.wallet).watch_request_between_syncs(id.parse()?, duration, |_| {});
        let (watch, handle) = abortable(watch);
        self.watch.set(Some(handle));
        watch.await.ok().transpose()?;
        Ok(())
    }

    #[wasm_bindgen(js_name = stopWatch)]
    pub fn stop_watch(&self) {
        if let Some(handle) = self.watch.take() {
            handle.abort();
        }
    }

    #[wasm_bindgen(js_name = listPayers)]
    pub async fn list_payers(&self) -> Result<JsValue> {
        Ok(convert_to_js(&self.context.read_store(list_payers).await?))
    }

    /// Returns the request of the payer `name`, which it issues unless the wallet has one.
    #[wasm_bindgen(js_name = addPayer)]
    pub async fn add_payer(&self, name: &str) -> Result<String> {
        let id: PaymentId = name.trim().parse()?;
        if let Some(uri) = self.find_payer_uri(&id).await? {
            return Ok(uri);
        }
        let terms = RequestTerms {
            id: id.clone(),
            kind: RequestKind::Standing,
            amount: None,
            memo: None,
            lifetime: None,
        };
        let uri = self.wallet.create_request(terms).await?.uri;
        // That call has synced, and another device may have saved the name.
        if let Some(saved_uri) = self.find_payer_uri(&id).await? {
            return Ok(saved_uri);
        }
        self.write_payer_name(self.parse_request(&uri)?.address, id)
            .await?;
        Ok(uri)
    }

    /// Names the paid standing request `uri`.
    #[wasm_bindgen(js_name = namePayer)]
    pub async fn name_payer(&self, uri: &str, name: &str) -> Result<()> {
        self.write_payer_name(self.parse_request(uri)?.address, name.trim().parse()?)
            .await
    }

    /// Saves as many names as fit one transaction, for one fee.
    #[wasm_bindgen(js_name = savePayerNames)]
    pub async fn save_payer_names(&self) -> Result<()> {
        let unsaved_count = self.count_unsaved_names().await?;
        if unsaved_count == 0 {
            return Ok(());
        }
        let inputs = self.context.read_store(select_name_inputs).await?;
        self.wallet
            .sweeper()
            .merge_notes(inputs, &self.payments.options)
            .await?;
        match self.count_unsaved_names().await? < unsaved_count {
            true => Ok(()),
            false => Err(WalletError::ReservationLost.into()),
        }
    }
}
