//! Submits one transaction and follows it through one gateway at a time, without a private query.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use futures::{StreamExt, stream};
use shardnote_api::{FollowEvent, ResponseStream, SubmitErrorCode};
use shardnote_pir::list_tag_days;
use shardnote_protocol::{
    compact::NetworkStatus,
    encryption::OutputRole,
    field::FieldElement,
    settlement::{BatchHeader, Decision},
    spend_context::{DecidedBatch, FollowRequest, LeafCounts, SavedTransaction},
    transaction::{Transaction, TransactionId},
};
use shardnote_wallet_core::{
    backoff::Backoff,
    context::Context,
    error::{GatewayFault, Result, WalletError},
    gateways::{AttemptError, Gateway},
    store::{ShardStatuses, Store},
};

use crate::{
    apply::{apply_decision, apply_hits},
    background_sync::BackgroundSync,
    checkpoint::{VerifiedCheckpoint, get_leaf_counts},
    hit::{BatchLocation, Hit},
    operators::{MAX_RETRY_EPOCH_COUNT, TIMEOUT_EPOCH_COUNT},
    state::{has_undecided_head, read_next_head_tag},
    sync::Synchronizer,
};

/// A transaction that stays pending for this long causes a probe of the head, whatever the gateways say.
pub(crate) const SYNC_DELAY_EPOCH_COUNT: u32 = 15;
/// Rule PRIV-3: a gateway can use up 3 timeouts after a transaction is saved. If the uniform wait
/// ended meanwhile, only a same-shard payer would close the stream.
pub(crate) const UNIFORM_WAIT_EPOCH_COUNT: u32 = 3 * TIMEOUT_EPOCH_COUNT + 1;

/// The transactions that this process follows.
#[derive(Clone, Default)]
pub(crate) struct FollowerRegistry(Arc<Mutex<RegistryState>>);

#[derive(Default)]
pub(crate) struct RegistryState {
    pub transaction_ids: BTreeSet<TransactionId>,
    /// Why the last submission was not accepted, as the gateway claims.
    pub last_error: Option<String>,
}

/// One call of `SubmitAndFollow`.
struct Subscription {
    gateway: Arc<Gateway>,
    events: ResponseStream<FollowEvent>,
    /// The leaf counts from which the next event updates the trees.
    old_counts: LeafCounts,
    batch: Option<BatchHeader>,
    is_decided: bool,
    has_verdict: bool,
    /// The nodes have refused the transaction permanently, as the gateway claims.
    is_refused: bool,
    /// That refusal names a spent input.
    has_conflict: bool,
    deadline: Duration,
}

/// A subscription after one of its events.
enum StreamState {
    Open,
    Complete,
    EndedEarly,
}

/// Drives a stored transaction until every healthy shard has minted it, or it has failed.
pub(crate) struct Follower {
    synchronizer: Synchronizer,
    registry: FollowerRegistry,
    transaction: Transaction,
    id: TransactionId,
    head_index: usize,
    subscription: Option<Subscription>,
    /// It shows whether the transaction is saved, has expired or conflicts.
    sync: BackgroundSync,
    /// The gateway that has ended the last stream early.
    suspect: Option<Arc<Gateway>>,
    /// Whether a gateway has claimed that another transaction has spent an input.
    has_conflict: bool,
    /// A gateway's refusal is not authenticated, so it only brings this time forward.
    next_sync_at: Duration,
    next_submission_at: Duration,
    /// Delays the submission after one that no gateway has accepted.
    backoff: Backoff,
}

impl FollowerRegistry {
    pub fn lock_state(&self) -> MutexGuard<'_, RegistryState> {
        self.0.lock().expect("no holder panics")
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.registry.lock_state().transaction_ids.remove(&self.id);
    }
}

impl Follower {
    /// Returns `None` if `registry` already has a follower of `transaction`.
    pub fn register(
        synchronizer: &Synchronizer,
        registry: &FollowerRegistry,
        transaction: Transaction,
    ) -> Result<Option<Self>> {
        let context = &synchronizer.pool.context;
        let head_index = transaction.effects.outputs.iter().position(|output| {
            let sent = output.open_as_payer(&context.account.viewing_key);
            sent.is_some_and(|sent| sent.record.role == OutputRole::Change)
        });
        let head_index = head_index.ok_or(WalletError::Corrupt {
            detail: "a pending transaction has no head",
        })?;
        let id = transaction.effects.compute_id(context.genesis().id());
        let is_new = registry.lock_state().transaction_ids.insert(id);
        Ok(is_new.then(|| Self {
            synchronizer: synchronizer.clone(),
            registry: registry.clone(),
            transaction,
            id,
            head_index,
            subscription: None,
            sync: BackgroundSync::default(),
            suspect: None,
            has_conflict: false,
            next_sync_at: context.clock.monotonic_time()
                + context.get_epoch_duration(SYNC_DELAY_EPOCH_COUNT),
            next_submission_at: Duration::ZERO,
            backoff: context
                .create_backoff(context.get_epoch_duration(1) / 2, MAX_RETRY_EPOCH_COUNT),
        }))
    }

    /// Waits for the next event and stores it. Tells whether there is more to follow.
    pub async fn process_next_event(&mut self) -> Result<bool> {
        if self.subscription.is_none() && !self.prepare_submission().await? {
            return Ok(false);
        }
        let mut sync = std::mem::take(&mut self.sync);
        let result = sync.run_beside(Box::pin(self.follow_subscription())).await;
        self.sync = sync;
        result
    }

    /// Submits the transaction if it has no stream, and stores the next event.
    async fn follow_subscription(&mut self) -> Result<bool> {
        let mut subscription = match self.subscription.take() {
            Some(subscription) => subscription,
            // The syncs of `prepare_submission` find whether it is saved or has expired.
            None if self.is_withdrawn().await? => return Ok(true),
            None => match self.subscribe().await {
                Err(error) if error.is_gateway_failure() => {
                    let now = self.context().clock.monotonic_time();
                    self.next_submission_at = now + self.backoff.take_delay();
                    return Ok(self.record_error(error));
                }
                result => result.inspect(|_| self.backoff.reset())?,
            },
        };
        match self.receive_event(&mut subscription).await {
            Ok(StreamState::Open) => {
                self.subscription = Some(subscription);
                Ok(true)
            }
            Ok(StreamState::Complete) => Ok(false),
            Ok(StreamState::EndedEarly) => {
                if subscription.batch.is_some() {
                    // This gateway could prolong the sync beyond `UNIFORM_WAIT_EPOCH_COUNT`.
                    subscription.gateway.mark_failed();
                }
                self.has_conflict |= subscription.has_conflict && subscription.batch.is_none();
                (self.suspect, self.next_sync_at) = (Some(subscription.gateway), Duration::ZERO);
                Ok(true)
            }
            Err(AttemptError::Gateway(fault)) => {
                self.record_fault(&subscription.gateway, fault);
                Ok(true)
            }
            Err(AttemptError::Wallet(error)) if error.is_gateway_failure() => {
                Ok(self.record_error(error))
            }
            Err(AttemptError::Wallet(error)) => Err(error),
        }
    }

    fn context(&self) -> &Context {
        &self.synchronizer.pool.context
    }

    async fn is_withdrawn(&mut self) -> Result<bool> {
        let id = self.id;
        (self
            .context()
            .read_store(move |store| store.is_transaction_withdrawn(&id)))
        .await
    }

    fn head_commitment(&self) -> FieldElement {
        self.transaction.effects.outputs[self.head_index]
            .compact
            .commitment
    }

    /// Keeps `error` for the user. Returns true, because a later attempt can succeed.
    fn record_error(&self, error: WalletError) -> bool {
        self.registry.lock_state().last_error = Some(error.to_string());
        true
    }

    fn record_fault(&self, gateway: &Gateway, fault: GatewayFault) {
        let failure = gateway.record_fault(fault);
        (self.registry.lock_state().last_error).get_or_insert(failure.to_string());
    }

    /// Starts a sync if that is due, and tells whether the transaction is still open.
    async fn prepare_submission(&mut self) -> Result<bool> {
        let context = self.context().clone();
        let pause = context.clock.sleep_until(self.next_submission_at);
        self.sync.run_beside(pause).await;
        let now = context.clock.monotonic_time();
        self.next_submission_at = now + context.get_epoch_duration(1) / 2;
        if self.has_conflict {
            self.sync.record_conflict();
        }
        if now >= self.next_sync_at && self.sync.start_sync(&self.synchronizer) {
            self.next_sync_at = now + context.get_epoch_duration(SYNC_DELAY_EPOCH_COUNT);
        }
        // An honest gateway ends the stream of a transaction that conflicts or has expired. The sync
        // may take as long to confirm that as the gateway could have stayed silent.
        let suspect = self.suspect.take();
        if suspect.is_some() {
            self.sync.wait_for_end(&self.synchronizer).await;
        }
        match self.sync.take_error() {
            // A submission needs only one gateway.
            Some(error) if error.is_gateway_failure() => _ = self.record_error(error),
            error => error.map_or(Ok(()), Err)?,
        }
        let is_open = self.is_open().await?;
        if let Some(gateway) = suspect.filter(|_| is_open) {
            let fault = GatewayFault::Withheld {
                kind: "transaction with its anchor",
                height: self.transaction.effects.anchor_height,
            };
            self.record_fault(&gateway, fault);
        }
        Ok(is_open)
    }

    /// Tells whether the transaction is still pending or lacks its mask.
    async fn is_open(&mut self) -> Result<bool> {
        let (id, commitment) = (self.id, self.head_commitment());
        let is_open = move |store: &Store| {
            Ok(store.list_pending_transaction_ids()?.contains(&id)
                || has_undecided_head(store, Some(commitment))?)
        };
        self.context().read_store(is_open).await
    }

    async fn subscribe(&mut self) -> Result<Subscription> {
        let pool = &self.synchronizer.pool;
        let old_counts = get_leaf_counts(&pool.context.read_cursor().await?);
        let request = &FollowRequest {
            transaction: self.transaction.clone(),
            old_counts,
        };
        let clock = &pool.context.clock;
        pool.run_with_hedge(|gateway| async move {
            let call = gateway.retry_while_overloaded(|| gateway.client.submit_and_follow(request));
            let mut events = gateway.await_with_timeout(pool.timeout(), call).await?;
            let deadline = clock.monotonic_time() + pool.timeout();
            // Only the first event shows that the gateway reaches the nodes.
            let first_event = clock.run_until(deadline, events.next()).await;
            let events: ResponseStream<_> = match first_event {
                Some(Some(event)) => Box::pin(stream::iter([event]).chain(events)),
                Some(None) => Box::pin(stream::empty()),
                None => events,
            };
            Ok(Subscription {
                events,
                gateway,
                old_counts,
                batch: None,
                is_decided: false,
                has_verdict: false,
                is_refused: false,
                has_conflict: false,
                deadline,
            })
        })
        .await
    }

    async fn receive_event(
        &mut self,
        subscription: &mut Subscription,
    ) -> Result<StreamState, AttemptError> {
        let (clock, timeout) = (
            Arc::clone(&self.context().clock),
            self.synchronizer.pool.timeout(),
        );
        let remaining_time = subscription.deadline.saturating_sub(clock.monotonic_time());
        let event = clock
            .run_with_timeout(remaining_time, subscription.events.next())
            .await;
        let event = match event {
            Some(event) => event.transpose()?,
            None if subscription.is_refused && subscription.batch.is_none() => None,
            None => return Err(GatewayFault::Timeout(timeout).into()),
        };
        match (event, subscription.batch) {
            (Some(FollowEvent::Submitted(verdict)), _) if !subscription.has_verdict => {
                subscription.has_verdict = true;
                if verdict.as_ref().is_err_and(|error| !error.is_retryable())
                    && subscription.batch.is_none()
                {
                    // Nodes also refuse a transaction that is saved, whose event then follows at once.
                    subscription.is_refused = true;
                    subscription.has_conflict = (verdict.as_ref())
                        .is_err_and(|error| error.code == SubmitErrorCode::Conflict);
                    subscription.deadline = clock.monotonic_time() + timeout / 16;
                }
                self.registry.lock_state().last_error = verdict.err().map(|error| error.detail);
                return Ok(StreamState::Open);
            }
            (Some(FollowEvent::Saved(saved)), None) => {
                self.store_saved(subscription, *saved).await?;
                self.next_sync_at = clock.monotonic_time()
                    + Duration::from_millis(self.context().genesis().timing.anchor_window_ms);
            }
            (Some(FollowEvent::Decided(decided)), Some(batch)) if !subscription.is_decided => {
                self.store_decision(subscription.old_counts, batch, *decided)
                    .await?;
                subscription.is_decided = true;
            }
            (Some(FollowEvent::Minted(status)), _) if subscription.is_decided => {
                store_status(self.context().clone(), *status).await?;
                return Ok(StreamState::Complete);
            }
            _ => return Ok(StreamState::EndedEarly),
        }
        subscription.deadline = clock.monotonic_time() + timeout;
        Ok(StreamState::Open)
    }

    async fn store_saved(
        &mut self,
        subscription: &mut Subscription,
        saved: SavedTransaction,
    ) -> Result<(), AttemptError> {
        let (pool, effects) = (&self.synchronizer.pool, &self.transaction.effects);
        let (batch, groups) =
            saved.verify(pool.context.committees(), effects, subscription.old_counts)?;
        subscription.batch = Some(batch);
        subscription.old_counts = saved.update.checkpoint.leaf_counts();
        let outputs: Vec<_> = effects
            .outputs
            .iter()
            .cloned()
            .zip(saved.batch_paths)
            .collect();
        let head_index = self.head_index;
        let apply = move |store: &Store| {
            let (output, batch_path) = &outputs[head_index];
            for day in list_tag_days(&store.account.genesis.timing, batch.save_time_ms()) {
                let tag = read_next_head_tag(store, day)?;
                // No tag matches if the transaction is already applied.
                if output.compact.recover_lookup_key() == Some(tag.derive_lookup_key(store.account))
                {
                    let hit = Hit {
                        tag,
                        batch: BatchLocation::from_local_batch(&batch),
                        output: output.compact.clone(),
                        batch_path: batch_path.clone(),
                        transaction_outputs: outputs.clone(),
                    };
                    apply_hits(store, &[hit])?;
                }
            }
            Ok(())
        };
        Ok(pool
            .commit_findings(
                VerifiedCheckpoint::new(saved.update.checkpoint, groups),
                apply,
            )
            .await?)
    }

    async fn store_decision(
        &mut self,
        old_counts: LeafCounts,
        batch: BatchHeader,
        decided: DecidedBatch,
    ) -> Result<(), AttemptError> {
        let (pool, commitment) = (&self.synchronizer.pool, self.head_commitment());
        let groups = decided.verify(pool.context.committees(), &batch, old_counts)?;
        let decision = Decision {
            batch,
            accept_mask: decided.accept_mask,
        };
        let location = BatchLocation::from_decision(
            &decision,
            decided.seal.header.height,
            decided.leaf_path.position,
        );
        let checkpoint = VerifiedCheckpoint::new(decided.update.checkpoint, groups);
        Ok(pool
            .commit_findings(checkpoint, move |store| {
                apply_decision(store, commitment, &location)
            })
            .await?)
    }
}

async fn store_status(context: Context, status: NetworkStatus) -> Result<(), AttemptError> {
    status.verify(context.committees())?;
    let write = |store: &Store| {
        store.write_shard_statuses(&ShardStatuses::new(status))?;
        store.settle_payments()
    };
    Ok(context.write_store(write).await?)
}
