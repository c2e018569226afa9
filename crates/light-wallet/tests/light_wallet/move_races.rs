//! Rule MOVE-5: once a move has ended, all copies of both wallets together pay each id at most once.
//!
//! A seed draws both wallets' notes, a thief, a kill of the move, and the times at which copies prove a
//! payment. They submit it after the move has ended, as behind a gateway that lags.

use futures::future::join_all;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use shardnote_protocol::keys::WalletKind;
use shardnote_wallet_core::{PaymentOptions, PaymentStatus, ProvenTransaction};

use crate::{
    harness::{Device, EPOCH, HOME_SHARD, World},
    moves::{continue_move, move_to_new_wallet, restore_device, start_move},
};

const DEFAULT_SEED_COUNT: u64 = 12;
const SUCCESSOR_COPY_COUNT: usize = 4;
/// Longer than most moves of this test.
const MAX_DELAY_MS: u64 = 8000;

/// Returns a synced wallet with `note_count` notes.
async fn create_wallet(world: &std::sync::Arc<World>, kind: WalletKind, note_count: u64) -> Device {
    let device = world.create_wallet_of_kind(kind).await;
    let request = device.read_default_request().await.unwrap();
    for value in 20..20 + note_count {
        let output = match request.tag_key {
            Some(_) => world.plan_income(0, &request, value, world.day()),
            None => request.plan_output(value),
        };
        world.save_transactions([world.build_transaction(HOME_SHARD, vec![output])]);
    }
    world.wait_for_epochs(2).await;
    device.sync().await.unwrap();
    device
}

/// Returns the payment of `id` from the view of `copy` after `delay_ms`, unless that refuses it.
async fn prove_later(copy: &Device, id: &str, delay_ms: u64) -> Option<ProvenTransaction> {
    tokio::time::sleep(EPOCH * delay_ms as u32 / 1000).await;
    copy.sync().await.unwrap();
    // The amount selects the note.
    let request = copy.build_payment(id, HOME_SHARD, 1 + delay_ms % 40);
    (copy.prove_transaction(&request, &PaymentOptions::default()))
        .await
        .ok()?
}

async fn is_paid(wallet: &Device, id: &str) -> bool {
    let parts = wallet.list_payment_parts(&id.parse().unwrap()).await;
    (parts.unwrap().iter()).any(|part| part.status.is_live())
}

/// Returns how many payments the copies have submitted.
async fn race_move(kinds: [WalletKind; 2], seed: u64) -> usize {
    let (world, mut rng) = (World::start().await, StdRng::seed_from_u64(seed));
    let options = PaymentOptions::default();
    let old = create_wallet(&world, kinds[0], rng.random_range(2..=10)).await;
    let new = create_wallet(&world, kinds[1], [0, 1, 3, 10][rng.random_range(0..4)]).await;
    let status = old.pay_member("rent", HOME_SHARD, 5).await;
    assert_eq!(status, PaymentStatus::Settled);
    let mut copies = vec![(old.copy_database(), "taxi")];
    copies.extend((0..SUCCESSOR_COPY_COUNT).map(|_| (new.copy_database(), "rent")));
    if rng.random_bool(0.5) {
        move_to_new_wallet(&old.copy_database(), WalletKind::Scan).await;
    }
    start_move(&old, &new).await;
    let kill_delay = EPOCH * rng.random_range(0..MAX_DELAY_MS as u32) / 1000;
    let run_move = async {
        let (old_process, new_process) = (old.open_again(), new.open_again());
        let killed_move = continue_move(&old_process, &new_process);
        tokio::time::timeout(kill_delay, killed_move).await.ok();
        drop((old_process, new_process));
        continue_move(&old, &new).await
    };
    let proofs =
        (copies.iter()).map(|(copy, id)| prove_later(copy, id, rng.random_range(0..MAX_DELAY_MS)));
    let (report, proofs) = tokio::join!(run_move, join_all(proofs));
    let mut submission_count = 0;
    for ((copy, _), proven) in copies.iter().zip(proofs) {
        if let Some(proven) = proven.filter(|_| report.has_moved) {
            copy.submit_transaction(proven, &options).await.unwrap();
            submission_count += 1;
        }
    }
    world.wait_for_epochs(3).await;
    // The successor has not inherited "taxi", and so would pay it.
    for (wallet, id) in [(&old, "taxi"), (&new, "rent")] {
        let is_paid = is_paid(&restore_device(wallet).await, id).await;
        assert!(!is_paid, "id={id} kinds={kinds:?} seed={seed}");
    }
    submission_count
}

/// `SHARDNOTE_SEEDS=FIRST..END` selects other seeds.
#[tokio::test(start_paused = true)]
async fn no_payment_from_a_view_without_the_move_is_saved_after_its_end() {
    let seeds = std::env::var("SHARDNOTE_SEEDS").map_or(0..DEFAULT_SEED_COUNT, |text| {
        let (first, end) = text.split_once("..").expect("the format is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    });
    let (kinds, mut submission_count) = ([WalletKind::Scan, WalletKind::Light], 0);
    for seed in seeds {
        let kinds = [seed % 2, seed / 2 % 2].map(|index| kinds[index as usize]);
        submission_count += race_move(kinds, seed).await;
    }
    assert!(submission_count > 0);
}
