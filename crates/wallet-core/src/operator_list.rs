//! Learns of added and removed operators and machines from the gateway in use.

use std::pin::pin;

use futures::future::{Either, select, try_join_all};
use shardnote_api::ListMessage;

use crate::{
    context::Context,
    error::{Result, WalletError},
    gateways::Gateway,
    store::{Store, read_operator_list},
};

/// A process asks each gateway at most once in this many epochs.
const REQUEST_INTERVAL_EPOCH_COUNT: u32 = 300;
const REQUEST_TIMEOUT_EPOCH_COUNT: u32 = 3;

impl Context {
    /// Runs `read`, and beside it asks the preferred gateway for a newer operator list. A removed
    /// operator would withhold the list, so the gateway to which `read` fails over is asked too,
    /// and all are asked if it fails on all.
    pub(crate) async fn update_operators_during<T, F>(&self, read: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let old_sequence = self.get_list_sequence();
        let result = self.update_operators_when_due(read()).await;
        let has_failed = matches!(
            result,
            Err(WalletError::GatewaysFailed { .. } | WalletError::TooFewOperators { .. })
        );
        self.update_operators(if has_failed { usize::MAX } else { 1 })
            .await?;
        match has_failed && self.get_list_sequence() > old_sequence {
            true => read().await,
            false => result,
        }
    }

    fn get_list_sequence(&self) -> u32 {
        self.gateways
            .read_network(|network| network.operator_approval.sequence)
    }

    /// Rule PRIV-3: a timer starts the request, and not the end of earlier work.
    async fn update_operators_when_due<T>(
        &self,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let gateway = self.gateways.list_by_preference().swap_remove(0);
        let mut read = pin!(read);
        if let Some(time) = gateway.list_requested_at() {
            let due_time = time + self.get_epoch_duration(REQUEST_INTERVAL_EPOCH_COUNT);
            if let Either::Right((result, _)) =
                select(pin!(self.clock.sleep_until(due_time)), &mut read).await
            {
                return result;
            }
        }
        match select(pin!(self.fetch_operator_list(&gateway)), read).await {
            Either::Left((update, read)) => {
                update?;
                read.await
            }
            // `read` may have left a silent gateway.
            Either::Right((result, update)) => {
                let timeout = self.get_epoch_duration(1) / 4;
                (self.clock.run_with_timeout(timeout, update).await).transpose()?;
                result
            }
        }
    }

    /// Asks those of the first `gateway_count` gateways that have not been asked for two intervals.
    async fn update_operators(&self, gateway_count: usize) -> Result<()> {
        let max_age = self.get_epoch_duration(2 * REQUEST_INTERVAL_EPOCH_COUNT);
        let mut gateways = self.gateways.list_by_preference();
        gateways.truncate(gateway_count);
        gateways.retain(|gateway| {
            gateway
                .list_requested_at()
                .is_none_or(|time| self.clock.measure_since(time) > max_age)
        });
        try_join_all(
            gateways
                .iter()
                .map(|gateway| self.fetch_operator_list(gateway)),
        )
        .await
        .map(drop)
    }

    async fn fetch_operator_list(&self, gateway: &Gateway) -> Result<()> {
        gateway.record_list_request();
        let request = ListMessage::from(self.get_list_sequence());
        let timeout = self.get_epoch_duration(REQUEST_TIMEOUT_EPOCH_COUNT);
        let reply = gateway
            .await_while_receiving(timeout, request.exchange_with(gateway.client.transport()))
            .await;
        // An honest gateway's list fails too, until the wallet has seen the root's newest keys.
        if let Ok(ListMessage {
            list: Some(list), ..
        }) = reply
            && list.verify(self.committees()).is_ok()
        {
            self.gateways.adopt_operator_list(list);
        }
        // The list may come from the network file, which can be replaced by an older copy.
        let list = self
            .gateways
            .read_network(|network| network.to_operator_list());
        let sequence = list.sequence();
        let is_stored = move |store: &Store| {
            Ok(read_operator_list(store.sql)?.is_some_and(|stored| stored.sequence() >= sequence))
        };
        if sequence > 0 && !self.read_store(is_stored).await? {
            self.write_store(move |store| store.save_operator_list(&list))
                .await?;
        }
        Ok(())
    }
}
