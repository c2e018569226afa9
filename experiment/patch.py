"""Patches a checkout for measurements on one machine: sites 20 ms apart, seals of 128 transfers,
and timeouts from the environment. Do not merge."""
import re
def replace_text(path, old, new):
    text = open(path).read()
    if old not in text:
        print("no match", path, old)
    open(path, "w").write(text.replace(old, new))
N = "crates/node/src/"
replace_text("crates/ledger/src/root.rs", "TRANSFER_COUNT: u64 = 2048", "TRANSFER_COUNT: u64 = 128")
replace_text(N + "transport/authenticated.rs", "(id, budgets.wrap_channel(RawChannel::new(channel)))",
    "let mut channel = budgets.wrap_channel(RawChannel::new(channel)); channel.send = delay_other_sites(channel.send, membership); (id, channel)")
open(N + "transport/authenticated.rs", "a").write("""
/// Emulates four sites with a 20 ms round trip. The site of a node is its seat modulo 4.
fn delay_other_sites(send: super::SendFunction, membership: &Membership) -> super::SendFunction {
    use std::{
        sync::{LazyLock, mpsc},
        time::Instant,
    };
    type Job = (Instant, Box<dyn FnOnce() + Send>);
    static JOBS: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::channel::<Job>();
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            let _guard = runtime.enter();
            for (deadline, job) in receiver {
                std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
                job();
            }
        });
        sender
    });
    let (neighbors, site) = (membership.neighbors.clone(), membership.local_peer.index % 4);
    Arc::new(move |keys, message, is_priority| {
        let is_local =
            |key: &PublicKey| (neighbors.find_peer(key)).is_some_and(|peer| peer.index % 4 == site);
        let (local_keys, remote_keys): (Vec<_>, Vec<_>) = keys.into_iter().partition(is_local);
        if !local_keys.is_empty() {
            send(local_keys, message.clone(), is_priority);
        }
        if !remote_keys.is_empty() {
            let (send, deadline) = (send.clone(), Instant::now() + Duration::from_millis(10));
            let job = move || send(remote_keys, message, is_priority);
            JOBS.send((deadline, Box::new(job))).ok();
        }
    })
}

""")
path = N + "timing/timeouts.rs"
text = re.sub(r"(proposal_window|idle_view|seal_wait|seal_collection|round_start_interval): scale\((\d+),",
    r'\1: scale({ static V: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| std::env::var("X_\1").map_or(\2, |v| v.parse().unwrap())); *V },', open(path).read())
open(path, "w").write(text)
replace_text(N + "delivery/buffer.rs", "fn observe_finalized(&self, _block: &Block, state: &ChainState) {",
    """fn observe_finalized(&self, _block: &Block, state: &ChainState) {
    if let shardnote_protocol::block::Body::Root(body) = &_block.body { tracing::info!("SEAL {} {}", _block.header.context.timestamp_ms, body.decisions.iter().map(|d| d.batch.contents.transfer_count).sum::<u32>()); }""")
