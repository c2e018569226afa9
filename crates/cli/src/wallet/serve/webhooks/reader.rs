//! Turns the wallet's incoming payments and requests into the messages of one webhook.
//!
//! An invoice is paid once the directory has both it and its payments. After a restore the payments
//! come first, so the reader follows both lists.

use std::collections::HashSet;

use shardnote_protocol::text::PaymentId;
use shardnote_wallet::{FeedPosition, HistoryEntry, RequestEntry, Wallet, WalletError};

use super::{
    events::{EventBuilder, Message},
    store::{self, Start, Webhook},
};
use crate::wallet::serve::{error::HttpError, service::Service};

const REQUEST_PAGE_SIZE: usize = 1000;

pub(super) struct EventReader {
    service: Service,
    webhook_id: i64,
    name: String,
    builder: EventBuilder,
    /// The messages of the events up to here are stored or delivered.
    position: FeedPosition,
    saved_position: FeedPosition,
}

pub(super) async fn read_position(
    wallet: &Wallet,
    name: &str,
) -> Result<Option<FeedPosition>, WalletError> {
    let name = name.to_owned();
    (wallet
        .context()
        .read_store(move |store| store.read_feed_position(&name)))
    .await
}

pub(super) async fn write_position(
    wallet: &Wallet,
    name: &str,
    position: Option<FeedPosition>,
) -> Result<(), WalletError> {
    let name = name.to_owned();
    let write = (wallet.context())
        .write_store_deferred(move |store| store.write_feed_position(&name, position.as_ref()));
    write.await
}

fn parse_request_id(request: &RequestEntry) -> PaymentId {
    request.id.parse().expect("an entry has a valid id")
}

impl EventReader {
    /// The wallet must have synced, because a restored one may lack the payments before the start.
    pub async fn open(service: &Service, webhook: &Webhook) -> Result<Self, HttpError> {
        let (wallet, name) = (&service.wallet, &webhook.entry.name);
        // A wallet without the position was replaced, and is read from its start.
        let position = read_position(wallet, name).await?.unwrap_or_default();
        let mut reader = Self {
            service: service.clone(),
            webhook_id: webhook.id,
            name: name.clone(),
            builder: EventBuilder::new(wallet, &webhook.entry.events),
            saved_position: position.clone(),
            position,
        };
        if let Some(start) = &webhook.start {
            reader.skip_earlier_events(start).await?;
        }
        // The start of a webhook of release 0.4.0 follows its stored messages, even undelivered ones.
        if webhook.entry.pending_count == 0 {
            reader.saved_position = reader.position.clone();
        }
        write_position(wallet, name, Some(reader.saved_position.clone())).await?;
        let id = webhook.id;
        let update = (service.database)
            .run_transaction(move |transaction| Ok(store::mark_started(transaction, id)?));
        update.await.map(|()| reader)
    }

    /// Moves to `start`, and records the events that precede it.
    async fn skip_earlier_events(&mut self, start: &Start) -> Result<(), HttpError> {
        let feed = &self.service.feed;
        match feed.read_page(start.cursor, true).await {
            // The wallet's database was replaced, so only its own position applies.
            Err(WalletError::UnknownCursor { .. }) => {}
            page => {
                page?;
                self.position = FeedPosition {
                    cursor: start.cursor,
                    request_id: match &start.request_id {
                        Some(id) => id.clone(),
                        None => feed.read_end_position().await?.request_id,
                    },
                };
            }
        }
        let (mut cursor, mut earlier_receipts) = (0, HashSet::new());
        loop {
            let mut page = feed.read_page(cursor, true).await?;
            let Some(&(last_cursor, _)) = page.last() else {
                break;
            };
            cursor = last_cursor;
            page.retain(|(cursor, entry)| {
                *cursor <= self.position.cursor
                    || entry.height.is_some_and(|height| height <= start.height)
            });
            earlier_receipts.extend(page.iter().filter_map(|(_, entry)| entry.receipt));
            let ids = (page.iter()).filter_map(|(_, entry)| self.builder.derive_payment_id(entry));
            self.record_events(ids.collect()).await?;
        }
        let mut request_id = None;
        while request_id != self.position.request_id {
            let page = self.list_requests(request_id.clone()).await?;
            if page.is_empty() {
                break;
            }
            let mut ids = Vec::new();
            for request in &page {
                if (request.receipts.iter()).all(|receipt| earlier_receipts.contains(receipt)) {
                    ids.extend(self.builder.derive_invoice_id(request));
                }
                request_id = Some(parse_request_id(request));
                if request_id == self.position.request_id {
                    break;
                }
            }
            self.record_events(ids).await?;
        }
        Ok(())
    }

    async fn record_events(&self, message_ids: Vec<String>) -> Result<(), HttpError> {
        let webhook_id = self.webhook_id;
        let insertion = self.service.database.run_transaction(move |transaction| {
            for message_id in &message_ids {
                store::record_event(transaction, webhook_id, message_id)?;
            }
            Ok(())
        });
        insertion.await
    }

    /// Returns the requests after `id`, or from the first if the wallet lacks `id`.
    async fn list_requests(&self, id: Option<PaymentId>) -> Result<Vec<RequestEntry>, WalletError> {
        let wallet = &self.service.wallet;
        match wallet.list_request_page(None, id, REQUEST_PAGE_SIZE).await {
            Err(WalletError::UnknownRequest) => {
                (wallet.list_request_page(None, None, REQUEST_PAGE_SIZE)).await
            }
            page => page,
        }
    }

    /// Returns the payments after the position, or from the first if the wallet has others before it.
    async fn list_payments(&self) -> Result<Vec<(u64, HistoryEntry)>, WalletError> {
        let feed = &self.service.feed;
        match feed.read_page(self.position.cursor, true).await {
            Err(WalletError::UnknownCursor { .. }) => feed.read_page(0, true).await,
            page => page,
        }
    }

    /// Stores the messages of the next payments and requests, and tells whether there were any.
    pub async fn store_new_messages(&mut self) -> Result<bool, HttpError> {
        let (mut position, mut messages) = (self.position.clone(), Vec::<Message>::new());
        for (cursor, entry) in self.list_payments().await? {
            messages.extend(self.builder.build_payment_messages(&entry).await?);
            position.cursor = cursor;
        }
        for request in self.list_requests(position.request_id.clone()).await? {
            messages.extend(self.builder.build_invoice_message(&request).await?);
            position.request_id = Some(parse_request_id(&request));
        }
        if !messages.is_empty() {
            let webhook_id = self.webhook_id;
            let insertion = self.service.database.run_transaction(move |transaction| {
                for message in &messages {
                    if store::record_event(transaction, webhook_id, &message.id)? {
                        store::insert_message(transaction, webhook_id, message, None)?;
                    }
                }
                Ok(())
            });
            insertion.await?;
        }
        Ok(std::mem::replace(&mut self.position, position) != self.position)
    }

    /// Saves the position in the wallet's database. Every stored message must be acknowledged.
    pub async fn save_position(&mut self) -> Result<(), WalletError> {
        if self.position == self.saved_position {
            return Ok(());
        }
        let (name, position) = (self.name.clone(), self.position.clone());
        let write = (self.service.wallet.context()).write_store_deferred(move |store| {
            match store.read_feed_position(&name)? {
                Some(_) => store.write_feed_position(&name, Some(&position)),
                // The webhook is deleted.
                None => Ok(()),
            }
        });
        write.await?;
        self.saved_position = self.position.clone();
        Ok(())
    }
}
