//! A runtime context with a part of its behavior replaced.

use commonware_runtime::{
    BlobVersion, Clock, Error, Handle, Metrics, Name, Spawner, Storage, Supervisor,
    signal::Signal,
    telemetry::metrics::{Metric, Registered},
};
use futures::future::{BoxFuture, Either};
use rand::{TryCryptoRng, TryRng};
use std::{
    fmt::Display,
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// Commonware sleeps until the greatest time when it has no deadline, which must not overflow.
const MAX_SLEEP: Duration = Duration::from_hours(24 * 365 * 10);

/// Forwards to `runtime` whatever `layer` does not replace, and passes `layer` on to every child.
pub struct Layered<E, L> {
    pub(crate) runtime: E,
    pub(crate) layer: Arc<L>,
}

impl<E, L> Layered<E, L> {
    pub fn new(runtime: E, layer: impl Into<Arc<L>>) -> Self {
        let layer = layer.into();
        Self { runtime, layer }
    }
}

impl<E: Supervisor, L: Send + Sync + 'static> Supervisor for Layered<E, L> {
    fn name(&self) -> Name {
        self.runtime.name()
    }

    fn child(&self, label: &'static str) -> Self {
        Self::new(self.runtime.child(label), self.layer.clone())
    }

    fn with_attribute(self, key: &'static str, value: impl Display) -> Self {
        Self::new(self.runtime.with_attribute(key, value), self.layer)
    }
}

impl<E: Spawner, L: Layer> Spawner for Layered<E, L> {
    fn shared(self, is_blocking: bool) -> Self {
        Self::new(self.runtime.shared(is_blocking), self.layer)
    }

    fn dedicated(self) -> Self {
        Self::new(self.runtime.dedicated(), self.layer)
    }

    fn spawn<F, Fut, T>(self, task: F) -> Handle<T>
    where
        F: FnOnce(Self) -> Fut + Send + 'static,
        Fut: Future<Output = T> + Send + 'static,
        T: Send + 'static,
    {
        let Self { runtime, layer } = self;
        Arc::clone(&layer).spawn_task(runtime, move |runtime| task(Self::new(runtime, layer)))
    }

    async fn stop(self, value: i32, timeout: Option<Duration>) -> Result<(), Error> {
        self.runtime.stop(value, timeout).await
    }

    fn stopped(&self) -> Signal {
        self.runtime.stopped()
    }
}

impl<E: Metrics, L: Send + Sync + 'static> Metrics for Layered<E, L> {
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

impl<E: TryRng, L> TryRng for Layered<E, L> {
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

impl<E: TryCryptoRng, L> TryCryptoRng for Layered<E, L> {}

/// What a layer does to the clock and to new tasks. By default, nothing.
pub trait Layer: Send + Sync + 'static {
    fn spawn_task<E: Spawner, F: Future<Output: Send> + Send + 'static>(
        &self,
        runtime: E,
        task: impl FnOnce(E) -> F + Send + 'static,
    ) -> Handle<F::Output> {
        runtime.spawn(task)
    }

    fn override_time(&self) -> Option<SystemTime> {
        None
    }

    fn override_sleep(self: &Arc<Self>, _deadline: SystemTime) -> Option<BoxFuture<'static, ()>> {
        None
    }
}

/// A layer that leaves the runtime's storage as it is.
pub trait ClockLayer: Layer {}

impl<E: Clock, L: Layer> Clock for Layered<E, L> {
    fn current(&self) -> SystemTime {
        (self.layer.override_time()).unwrap_or_else(|| self.runtime.current())
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Send + 'static + use<E, L> {
        self.runtime.sleep(duration)
    }

    fn sleep_until(
        &self,
        deadline: SystemTime,
    ) -> impl Future<Output = ()> + Send + 'static + use<E, L> {
        if let Some(sleep) = self.layer.override_sleep(deadline) {
            return Either::Left(sleep);
        }
        Either::Right(match self.layer.override_time() {
            Some(now) => {
                let duration = deadline.duration_since(now).unwrap_or_default();
                Either::Left(self.runtime.sleep(duration.min(MAX_SLEEP)))
            }
            None => Either::Right(self.runtime.sleep_until(deadline)),
        })
    }
}

impl<E: Clock, L: Layer> governor::clock::Clock for Layered<E, L> {
    type Instant = SystemTime;

    fn now(&self) -> SystemTime {
        self.current()
    }
}

impl<E: Clock, L: Layer> governor::clock::ReasonablyRealtime for Layered<E, L> {}

impl<E: Storage, L: ClockLayer> Storage for Layered<E, L> {
    type Blob = E::Blob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(Self::Blob, u64, BlobVersion), Error> {
        self.runtime.open_versioned(partition, name, versions).await
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.runtime.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.runtime.scan(partition).await
    }
}
