//! Limits the rate of each connection.

use crate::Transport;
use commonware_cryptography::ed25519::PublicKey;
use commonware_runtime::{Clock, Spawner, Supervisor, deterministic::Context};
use commonware_utils::sync::Mutex;
use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

/// Delays each message until it and all earlier ones to the same peer have been sent at `bytes_per_second`.
pub fn cap_connections(context: Context, transport: &mut Transport, bytes_per_second: u32) {
    cap_shared_links(context, transport, bytes_per_second, Arc::default());
}

/// Like [`cap_connections`], but all senders with the same `idle_times` share one link to each peer.
pub fn cap_shared_links(
    context: Context,
    transport: &mut Transport,
    bytes_per_second: u32,
    idle_times: Arc<Mutex<BTreeMap<PublicKey, SystemTime>>>,
) {
    let shared = Arc::new((context, idle_times));
    for channel in transport.channels.values_mut() {
        let (shared, send) = (shared.clone(), channel.send.clone());
        channel.send = Arc::new(move |recipients, message, is_priority| {
            let (context, now) = (&shared.0, shared.0.current());
            let duration = Duration::from_secs(message.len() as u64) / bytes_per_second;
            for recipient in recipients {
                let mut idle_times = shared.1.lock();
                let idle_time = idle_times.entry(recipient.clone()).or_insert(now);
                let end_time = now.max(*idle_time) + duration;
                *idle_time = end_time;
                let (send, message) = (send.clone(), message.clone());
                context.child("message").spawn(move |context| async move {
                    context.sleep_until(end_time).await;
                    send(vec![recipient], message, is_priority);
                });
            }
        });
    }
}
