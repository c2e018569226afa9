//! The tasks that store and deliver each webhook's messages.

use std::{
    collections::{HashMap, HashSet},
    convert::Infallible,
    time::Duration,
};

use shardnote_command::output::print_progress;
use tokio::{
    task::{AbortHandle, JoinSet},
    time::sleep,
};

use super::{
    client::WebhookClient,
    reader::EventReader,
    store::{self, AttemptResult, DueMessage, MAX_PENDING_COUNT, Webhook},
    undone::drop_undone_messages,
};
use crate::wallet::{
    poller::Condition,
    serve::{database::get_time_ms, error::HttpError, service::Service},
};

/// How often the database is read for other processes' changes and for due retries.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_ATTEMPT_COUNT: usize = 8;
const FIRST_BACKOFF: Duration = Duration::from_secs(2);
const MAX_BACKOFF: Duration = Duration::from_secs(3600);

/// Delivers the messages of one webhook.
struct Worker {
    service: Service,
    webhook_id: i64,
    client: WebhookClient,
    /// `None` until the wallet has synced.
    reader: Option<EventReader>,
    /// Whether the stored messages were compared with the wallet after a fence.
    is_backlog_checked: bool,
    attempts: JoinSet<AttemptResult>,
    /// The messages in `attempts`, and those whose results are not yet stored.
    active_message_ids: HashSet<String>,
    results: Vec<AttemptResult>,
    has_warned: bool,
}

/// Runs a worker for each webhook, also for those that are added later.
pub(in crate::wallet::serve) async fn deliver_webhooks(service: Service) -> Infallible {
    let (mut tasks, mut handles) = (JoinSet::new(), HashMap::<i64, AbortHandle>::new());
    loop {
        // The workers report a failure of the database.
        let webhooks = (service.database)
            .run_transaction(|transaction| Ok(store::read_webhooks(transaction)?));
        for webhook in webhooks.await.unwrap_or_default() {
            (handles.entry(webhook.id))
                .or_insert_with(|| tasks.spawn(run_worker(service.clone(), webhook.id)));
        }
        sleep(CHECK_INTERVAL).await;
        while tasks.try_join_next().is_some() {}
        handles.retain(|_, handle| !handle.is_finished());
    }
}

/// Returns the wait after a message's `failure_count`-th failure. `jitter` is between 0 and 1.
fn compute_backoff(failure_count: u32, retry_after: Duration, jitter: f64) -> Duration {
    let backoff = FIRST_BACKOFF
        .saturating_mul(2_u32.saturating_pow(failure_count - 1))
        .min(MAX_BACKOFF);
    backoff
        .mul_f64(1.0 - jitter / 2.0)
        .max(retry_after.min(MAX_BACKOFF))
}

/// Returns when the webhook is deleted.
async fn run_worker(service: Service, webhook_id: i64) {
    let mut poll_receiver = service.poll_receiver.clone();
    let client = tokio::task::spawn_blocking(WebhookClient::new);
    let mut worker = Worker {
        service,
        webhook_id,
        client: client.await.expect("reading certificates does not panic"),
        reader: None,
        is_backlog_checked: false,
        attempts: JoinSet::new(),
        active_message_ids: HashSet::new(),
        results: Vec::new(),
        has_warned: false,
    };
    loop {
        match worker.run_step().await {
            Ok(Step::Stop) => return,
            Ok(Step::Continue) => {}
            Ok(Step::Wait) => tokio::select! {
                Some(result) = worker.attempts.join_next() => worker.results.push(result.expect("no attempt panics")),
                Ok(()) = poll_receiver.changed() => {}
                () = sleep(CHECK_INTERVAL) => {}
            },
            Err(error) => {
                worker.warn_once(&format!("webhooks are delayed: {error}"));
                sleep(CHECK_INTERVAL).await;
            }
        }
    }
}

enum Step {
    Continue,
    Wait,
    Stop,
}

impl Worker {
    /// Prints only the first failure after a delivery.
    fn warn_once(&mut self, message: &str) {
        if !std::mem::replace(&mut self.has_warned, true) {
            print_progress(&format!("warning: {message}"));
        }
    }

    /// Stores the results of finished attempts in one commit, starts further attempts, and reads the feed.
    async fn run_step(&mut self) -> Result<Step, HttpError> {
        while let Some(result) = self.attempts.try_join_next() {
            self.results.push(result.expect("no attempt panics"));
        }
        let (webhook_id, results) = (self.webhook_id, std::mem::take(&mut self.results));
        for result in &results {
            self.active_message_ids.remove(&result.message_id);
        }
        let last_failure = results.last().map(|result| result.failure.clone());
        let is_backlog_checked = self.is_backlog_checked;
        let state = self.service.database.run_transaction(move |transaction| {
            (results.iter())
                .try_for_each(|result| store::record_attempt(transaction, webhook_id, result))?;
            let messages = store::list_due_messages(
                transaction,
                webhook_id,
                get_time_ms(),
                2 * MAX_ATTEMPT_COUNT,
                is_backlog_checked,
            )?;
            Ok((
                store::find_webhook_by_id(transaction, webhook_id)?,
                messages,
            ))
        });
        let (Some(webhook), due_messages) = state.await? else {
            return Ok(Step::Stop);
        };
        match last_failure {
            Some(Some((failure, _))) => {
                self.warn_once(&format!(
                    "the webhook {:?} has failed: {}",
                    webhook.entry.name, failure.cause
                ));
            }
            Some(None) => self.has_warned = false,
            None => {}
        }
        for due_message in due_messages {
            if !webhook.entry.disabled
                && self.attempts.len() < MAX_ATTEMPT_COUNT
                && self
                    .active_message_ids
                    .insert(due_message.message.id.clone())
            {
                self.start_attempt(&webhook, due_message);
            }
        }
        let condition = self.service.poll_receiver.borrow().condition;
        if !is_backlog_checked && condition == Condition::Current {
            drop_undone_messages(&self.service, webhook_id, &webhook.entry.name).await?;
            self.is_backlog_checked = true;
            return Ok(Step::Continue);
        }
        self.store_new_messages(&webhook).await
    }

    fn start_attempt(
        &mut self,
        webhook: &Webhook,
        DueMessage {
            message,
            failure_count,
        }: DueMessage,
    ) {
        let (client, url, secret) = (
            self.client.clone(),
            webhook.entry.url.clone(),
            webhook.secret,
        );
        self.attempts.spawn(async move {
            let failure = client.post_message(&url, &secret, &message).await.err();
            let pause = (failure.as_ref().filter(|failure| failure.is_overloaded))
                .map(|failure| compute_backoff(1, failure.retry_after, 0.0));
            let failure = failure.map(|failure| {
                let backoff =
                    compute_backoff(failure_count + 1, failure.retry_after, rand::random());
                (failure, get_time_ms() + backoff.as_millis() as i64)
            });
            AttemptResult {
                message_id: message.id,
                paused_until_ms: pause.map_or(0, |pause| get_time_ms() + pause.as_millis() as i64),
                failure,
            }
        });
    }

    /// Stores the messages of the next events, or else saves the position if none is pending.
    async fn store_new_messages(&mut self, webhook: &Webhook) -> Result<Step, HttpError> {
        let has_synced = self.service.poll_receiver.borrow().has_synced;
        if webhook.entry.pending_count >= MAX_PENDING_COUNT || !has_synced {
            return Ok(Step::Wait);
        }
        let reader = match &mut self.reader {
            Some(reader) => reader,
            slot => slot.insert(EventReader::open(&self.service, webhook).await?),
        };
        if reader.store_new_messages().await? {
            return Ok(Step::Continue);
        }
        if webhook.entry.pending_count == 0 {
            reader.save_position().await?;
        }
        Ok(Step::Wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backoff_doubles_up_to_an_hour() {
        for (failure_count, retry_after_seconds, jitter, expected_seconds) in [
            (1, 0, 0.0, 2),
            (1, 0, 1.0, 1),
            (5, 0, 0.0, 32),
            (5, 60, 0.0, 60),
            (1, u64::MAX, 0.0, 3600),
            (u32::MAX, 0, 1.0, 1800),
        ] {
            let backoff = compute_backoff(
                failure_count,
                Duration::from_secs(retry_after_seconds),
                jitter,
            );
            assert_eq!(
                backoff,
                Duration::from_secs(expected_seconds),
                "{failure_count}"
            );
        }
    }
}
