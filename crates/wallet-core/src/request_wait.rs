//! Rule LIGHT-8: waits for the payment of one request for a time that is chosen in advance. A wait that
//! ended with the payment would reveal it.

use std::time::Duration;

use shardnote_protocol::{address::Address, text::PaymentId};

use crate::{
    backend::{Backend, WatchedRequest},
    context::Context,
    error::{Result, WalletError},
    requests::{RequestEntry, build_entry},
};

/// A wait that is further behind at its end cannot tell that its request is still open.
const MAX_UNREAD_EPOCH_COUNT: u32 = 10;

/// How a wait gets its result.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum WaitEnding {
    /// From what the polls have stored. It is stale if they can lack a payment.
    LastPoll,
    /// The same, in an application whose next scheduled sync finds that payment.
    LastPollBeforeSync,
    Sync,
}

struct RequestWait<'a, F> {
    context: &'a Context,
    id: PaymentId,
    entry: RequestEntry,
    on_change: F,
}

async fn read_entry(context: &Context, id: PaymentId) -> Result<(RequestEntry, Address)> {
    let read = context.read_store(move |store| {
        let uri = (store.read_request(&id)?).ok_or(WalletError::UnknownRequest)?;
        Ok((build_entry(store, &id, &uri)?, uri.address))
    });
    read.await
}

impl Context {
    /// Fails with `stale` if a wait that ends now has read the home shard only up to the monotonic time
    /// `read_time`, and that is long ago.
    pub fn check_read_time(&self, read_time: Duration) -> Result<()> {
        match self.clock.measure_since(read_time) > self.get_epoch_duration(MAX_UNREAD_EPOCH_COUNT)
        {
            true => Err(self.account.build_stale_error()),
            false => Ok(()),
        }
    }
}

/// Tells whether `error` only means that the wait has not read everything.
fn is_read_failure(error: &WalletError) -> bool {
    error.is_gateway_failure()
        || matches!(error, WalletError::Stale { .. } | WalletError::UnwatchedTag)
}

impl<F: FnMut(&RequestEntry)> RequestWait<'_, F> {
    async fn update_entry(&mut self) -> Result<()> {
        let (entry, _) = read_entry(self.context, self.id.clone()).await?;
        let mut earlier_entry = std::mem::replace(&mut self.entry, entry);
        earlier_entry.finality = self.entry.finality;
        if self.entry != earlier_entry {
            (self.on_change)(&self.entry);
        }
        Ok(())
    }

    /// Polls until the monotonic time `deadline`, and fails if the last poll has, or if the polls are far behind.
    async fn poll_until(
        &mut self,
        backend: &dyn Backend,
        request: WatchedRequest,
        deadline: Duration,
    ) -> Result<()> {
        let (clock, mut last_result) = (&self.context.clock, Ok(()));
        let polls = async {
            loop {
                match backend.poll_request(request.clone()).await {
                    Err(error) if !error.is_gateway_failure() => return Err(error),
                    result => last_result = result.map(drop),
                }
                self.update_entry().await?;
            }
        };
        let started_at = clock.monotonic_time();
        let result = (clock.run_with_timeout(deadline.saturating_sub(started_at), polls)).await;
        let read_time = backend.stop_polling();
        result.unwrap_or(last_result)?;
        read_time.map_or(Ok(()), |time| {
            self.context.check_read_time(time.max(started_at))
        })
    }
}

/// Calls `on_change` whenever the request `id` changes within `duration`. A failure to read up to
/// the end makes the result stale if it has a payment, and is an error otherwise.
pub(crate) async fn wait_for_request(
    context: &Context,
    backend: &dyn Backend,
    id: PaymentId,
    duration: Duration,
    ending: WaitEnding,
    on_change: impl FnMut(&RequestEntry),
) -> Result<RequestEntry> {
    let deadline = context.clock.monotonic_time().saturating_add(duration);
    let (entry, address) = read_entry(context, id.clone()).await?;
    let mut wait = RequestWait {
        context,
        id,
        entry,
        on_change,
    };
    let request = WatchedRequest {
        address,
        has_sync_schedule: ending == WaitEnding::LastPollBeforeSync,
    };
    let read = async {
        match wait.poll_until(backend, request, deadline).await {
            Err(error) if !is_read_failure(&error) => Err(error),
            _ if ending == WaitEnding::Sync => backend.sync().await.map(drop),
            // A sync here would show the gateway that other copies were paid.
            Ok(()) if ending == WaitEnding::LastPoll && backend.has_unwatched_tag().await? => {
                Err(WalletError::UnwatchedTag)
            }
            result => result,
        }
    };
    let result = context.await_with_deadline(deadline, read).await;
    wait.update_entry().await?;
    match result {
        Err(error) if !is_read_failure(&error) || wait.entry.payment_count == 0 => Err(error),
        result => Ok(RequestEntry {
            stale: wait.entry.stale || result.is_err(),
            ..wait.entry
        }),
    }
}
