//! The runtime context of simplex and marshal. Its storage is a [`MemoryStorage`], and the sleep of
//! simplex's voter also ends at the early deadline. Everything else is forwarded.

use super::{
    deadline::wait_for_expiry,
    progress::Progress,
    storage::{MemoryBlob, MemoryStorage},
};
use crate::{runtime::Runtime, watch::Watch};
use commonware_macros::select;
use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use rand::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// The label of simplex's voter, which sleeps only until the timeout of its view.
const VOTER_LABEL: &str = "voter";

pub(crate) struct RoutedContext<E> {
    runtime: E,
    storage: Arc<MemoryStorage>,
    progress: Option<Arc<Watch<Progress>>>,
    is_voter: bool,
}

impl<E: Runtime> RoutedContext<E> {
    pub fn new(runtime: E, storage: MemoryStorage) -> Self {
        Self {
            runtime,
            storage: Arc::new(storage),
            progress: None,
            is_voter: false,
        }
    }

    /// Makes a voter below this context follow the deadlines in `progress`.
    pub(super) fn with_deadlines(self, progress: Arc<Watch<Progress>>) -> Self {
        let progress = Some(progress);
        Self { progress, ..self }
    }

    fn map_runtime(self, modify: impl FnOnce(E) -> E) -> Self {
        let runtime = modify(self.runtime);
        Self { runtime, ..self }
    }
}

impl<E: Runtime> Storage for RoutedContext<E> {
    type Blob = MemoryBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.storage.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.storage.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.storage.scan(partition).await
    }
}

impl<E: Runtime> Supervisor for RoutedContext<E> {
    fn name(&self) -> Name {
        self.runtime.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self {
            runtime: self.runtime.child(label),
            storage: self.storage.clone(),
            progress: self.progress.clone(),
            is_voter: label == VOTER_LABEL,
        }
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        self.map_runtime(|runtime| runtime.with_attribute(key, value))
    }
}

impl<E: Runtime> Spawner for RoutedContext<E> {
    fn shared(self, is_blocking: bool) -> Self {
        self.map_runtime(|runtime| runtime.shared(is_blocking))
    }

    fn dedicated(self) -> Self {
        self.map_runtime(E::dedicated)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self {
            runtime,
            storage,
            progress,
            is_voter,
        } = self;
        runtime.spawn(move |runtime| {
            task(Self {
                runtime,
                storage,
                progress,
                is_voter,
            })
        })
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.runtime.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.runtime.stopped()
    }
}

impl<E: Runtime> Metrics for RoutedContext<E> {
    fn register<N: Into<String>, H: Into<String>, M: Metric>(
        &self,
        name: N,
        help: H,
        metric: M,
    ) -> Registered<M> {
        self.runtime.register(name, help, metric)
    }

    fn encode(&self) -> String {
        self.runtime.encode()
    }
}

impl<E: Runtime> Clock for RoutedContext<E> {
    fn current(&self) -> SystemTime {
        self.runtime.current()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E> {
        self.runtime.sleep(duration)
    }

    fn sleep_until(&self, time: SystemTime) -> impl Future<Output = ()> + Send + 'static + use<E> {
        let sleep = self.runtime.sleep_until(time);
        let progress = self.progress.as_ref().filter(|_| self.is_voter).cloned();
        async move {
            let Some(progress) = progress else {
                return sleep.await;
            };
            select! {
                _ = sleep => {},
                _ = wait_for_expiry(&progress) => {},
            }
        }
    }
}

impl<E: Runtime> governor::clock::Clock for RoutedContext<E> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Runtime> governor::clock::ReasonablyRealtime for RoutedContext<E> {}

impl<E: Runtime> TryRng for RoutedContext<E> {
    type Error = E::Error;

    fn try_next_u32(&mut self) -> Result<u32, E::Error> {
        self.runtime.try_next_u32()
    }

    fn try_next_u64(&mut self) -> Result<u64, E::Error> {
        self.runtime.try_next_u64()
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), E::Error> {
        self.runtime.try_fill_bytes(destination)
    }
}

impl<E: Runtime> TryCryptoRng for RoutedContext<E> {}
