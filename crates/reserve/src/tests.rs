use std::{collections::HashSet, sync::Arc};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shardnote_protocol::{
    address::ClearAddress,
    amount::Amount,
    chain::ShardId,
    digest::Digest,
    encoding::{decode, encode},
    field::FieldElement,
    genesis::{BlockTime, Genesis},
    signature::SigningKey,
    testing::TestNetwork,
    transaction::{Transaction, TransactionError},
};

use super::*;

fn start_generations(
    threshold: u16,
    officer_count: u16,
    rng: &mut ChaCha20Rng,
) -> (Vec<KeyGeneration>, Vec<Announcement>) {
    let generations: Vec<_> = (1..=officer_count)
        .map(|officer| KeyGeneration::new(officer, threshold, officer_count, rng).unwrap())
        .collect();
    let announcements =
        (generations.iter()).map(|generation| generation.build_announcement().unwrap());
    let announcements = announcements.collect();
    (generations, announcements)
}

fn seal_all_shares(
    generations: &mut [KeyGeneration],
    announcements: &[Announcement],
) -> Vec<SealedShares> {
    (generations
        .iter_mut()
        .map(|generation| generation.seal_shares(announcements).unwrap()))
    .collect()
}

struct Ceremony {
    genesis: Arc<Genesis>,
    keys: Vec<OfficerKey>,
    order: Order,
    rng: ChaCha20Rng,
    height: u64,
    time_ms: u64,
}

impl Ceremony {
    fn new(threshold: u16, officer_count: u16, seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let (mut generations, announcements) =
            start_generations(threshold, officer_count, &mut rng);
        let shares = seal_all_shares(&mut generations, &announcements);
        let keys: Vec<_> = (generations.iter())
            .map(|generation| generation.compute_key(&announcements, &shares).unwrap())
            .collect();
        assert!(keys.iter().all(|key| key.reserve == keys[0].reserve));
        let genesis = TestNetwork::new(seed, 1, 1).genesis;
        let order = Order {
            network_id: *genesis.id(),
            account: keys[0].reserve.account,
            number: 3,
            payee: ClearAddress {
                shard: ShardId(0),
                account: SigningKey::from_seed(&[1; 32]).public_key(),
            },
            amount: 100,
        };
        Self {
            genesis,
            keys,
            order,
            rng,
            height: 0,
            time_ms: 0,
        }
    }

    fn create_signer(&mut self, officer: u16) -> Signer {
        // Every start restores the officer's directory from the same backup.
        let key = decode(&encode(&self.keys[usize::from(officer) - 1])).unwrap();
        Signer::new(Arc::clone(&self.genesis), &key, self.order, &mut self.rng).unwrap()
    }

    fn create_coordinator(&self) -> Coordinator {
        Coordinator::new(Arc::clone(&self.genesis), &self.keys[0].reserve, self.order).unwrap()
    }

    /// Shows `coordinator` a block that is `elapsed_ms` after the last.
    fn advance(&mut self, coordinator: &mut Coordinator, elapsed_ms: u64) -> Option<Transaction> {
        (self.height, self.time_ms) = (self.height + 1, self.time_ms + elapsed_ms);
        let anchor = Anchor {
            height: self.height,
            root: FieldElement::derive("test anchor", &[&self.rng.random::<[u8; 8]>()]),
        };
        let block = BlockTime {
            height: self.height,
            timestamp_ms: self.time_ms,
            ledger_time_ms: Some(self.time_ms),
        };
        coordinator.advance(anchor, block).unwrap()
    }

    /// Carries the request to `signers` and their replies back, in `elapsed_ms`.
    fn exchange(
        &mut self,
        coordinator: &mut Coordinator,
        signers: &mut [Signer],
        elapsed_ms: u64,
    ) -> Option<Transaction> {
        for signer in signers {
            if let Stage::Signing(attempt) = coordinator.build_request().stage {
                signer.sign_attempt(&attempt, &mut self.rng).unwrap();
            }
            coordinator.add_reply(signer.reply().clone());
        }
        self.advance(coordinator, elapsed_ms)
    }

    fn check_transaction(&self, transaction: &Transaction) {
        assert_eq!(transaction.check_structure(&self.genesis), Ok(None));
        assert_eq!(transaction.check_signature(self.genesis.id()), Ok(()));
        let (debit, credit) = (
            transaction.effects.debit.unwrap(),
            transaction.effects.credit.unwrap(),
        );
        assert_eq!((debit.account, debit.nonce), (self.order.account, 2));
        assert_eq!(
            (credit.account, credit.amount),
            (self.order.payee.account, 100)
        );
    }

    fn expiry_ms(&self) -> u64 {
        self.genesis.timing.anchor_window_ms + 1
    }
}

#[test]
fn ledger_accepts_the_signature_of_any_threshold_of_officers() {
    for (officer_count, officers) in [
        (2, &[1, 2][..]),
        (3, &[1, 3]),
        (3, &[2, 3]),
        (5, &[2, 4, 5]),
    ] {
        let mut ceremony = Ceremony::new(officers.len() as u16, officer_count, 1);
        let mut signers: Vec<_> = officers
            .iter()
            .map(|&officer| ceremony.create_signer(officer))
            .collect();
        let mut coordinator = ceremony.create_coordinator();
        // The approval has no deadline.
        assert_eq!(
            ceremony.exchange(&mut coordinator, &mut signers, 86_400_000),
            None
        );
        let transaction = ceremony
            .exchange(&mut coordinator, &mut signers, 1)
            .unwrap();
        ceremony.check_transaction(&transaction);
        let other_network_id = Digest([9; 32]);
        assert_eq!(
            transaction.check_signature(&other_network_id),
            Err(TransactionError::InvalidSignature)
        );
    }
}

#[test]
fn fewer_officers_than_the_threshold_cannot_sign() {
    let mut ceremony = Ceremony::new(3, 5, 2);
    let (mut signers, mut coordinator) = (
        [1, 2].map(|officer| ceremony.create_signer(officer)),
        ceremony.create_coordinator(),
    );
    for _ in 0..3 {
        assert_eq!(ceremony.exchange(&mut coordinator, &mut signers, 1), None);
    }
    assert_eq!(coordinator.build_request().stage, Stage::Approval);

    // The two officers edit the threshold in their own files, and pool their shares.
    ceremony
        .keys
        .iter_mut()
        .for_each(|key| key.reserve.threshold = 2);
    let packages: Vec<_> = ceremony
        .keys
        .iter()
        .map(|key| key.to_package().unwrap())
        .collect();
    let effects = ceremony.order.build_effects(
        &ceremony.genesis,
        Anchor {
            height: 1,
            root: FieldElement::derive("test anchor", &[]),
        },
    );
    for (share_count, expected) in [(2, Err(TransactionError::InvalidSignature)), (3, Ok(()))] {
        let key = frost_ed25519::keys::reconstruct(&packages[..share_count]).unwrap();
        let signature = key.sign(
            rng::FrostRng(&mut ceremony.rng),
            &effects.encode_signed_message(ceremony.genesis.id()),
        );
        let signature = shardnote_protocol::signature::Signature(keys::to_array(
            signature.serialize().unwrap(),
        ));
        let authorization = shardnote_protocol::transaction::Authorization {
            proof: None,
            signature: Some(signature),
        };
        let transaction = Transaction {
            effects: effects.clone(),
            authorization,
        };
        assert_eq!(transaction.check_signature(ceremony.genesis.id()), expected);
    }
}

#[test]
fn late_shares_cost_one_more_round_trip() {
    let mut ceremony = Ceremony::new(2, 3, 3);
    let (mut signers, mut coordinator) = (
        [1, 2].map(|officer| ceremony.create_signer(officer)),
        ceremony.create_coordinator(),
    );
    ceremony.exchange(&mut coordinator, &mut signers, 1);
    assert_eq!(
        ceremony.exchange(&mut coordinator, &mut signers, ceremony.expiry_ms()),
        None
    );
    let transaction = ceremony
        .exchange(&mut coordinator, &mut signers, ceremony.expiry_ms() - 1)
        .unwrap();
    assert_eq!(transaction.effects.anchor_height, 2);
    ceremony.check_transaction(&transaction);
}

#[test]
fn outdated_reply_on_another_medium_does_not_block_the_order() {
    let mut ceremony = Ceremony::new(2, 2, 7);
    let outdated_reply = ceremony.create_signer(1).reply().clone();
    let (mut signers, mut coordinator) = (
        [1, 2].map(|officer| ceremony.create_signer(officer)),
        ceremony.create_coordinator(),
    );
    coordinator.add_reply(signers[0].reply().clone());
    let transaction = (0..3).find_map(|_| {
        coordinator.add_reply(outdated_reply.clone());
        ceremony.exchange(&mut coordinator, &mut signers, 1)
    });
    ceremony.check_transaction(&transaction.unwrap());
}

#[test]
fn silent_or_cheating_officer_is_replaced() {
    for wrong_share in [None, Some([1; 32]), Some([0xff; 32])] {
        let mut ceremony = Ceremony::new(2, 3, 4);
        let (mut signers, mut coordinator) = (
            [1, 2, 3].map(|officer| ceremony.create_signer(officer)),
            ceremony.create_coordinator(),
        );
        ceremony.exchange(&mut coordinator, &mut signers, 1);
        let Stage::Signing(attempt) = coordinator.build_request().stage else {
            panic!("three officers have approved");
        };
        assert_eq!(attempt.list_officers(), [1, 2]);
        let share = wrong_share.map(|share| (attempt.compute_digest(), share));
        coordinator.add_reply(Reply {
            share,
            ..signers[0].reply().clone()
        });
        let elapsed_ms = wrong_share.map_or(ceremony.expiry_ms(), |_| 1);
        assert_eq!(
            ceremony.exchange(&mut coordinator, &mut signers[1..], elapsed_ms),
            None
        );
        let transaction = ceremony
            .exchange(&mut coordinator, &mut signers[1..], 1)
            .unwrap();
        ceremony.check_transaction(&transaction);
    }
}

/// Every party restarts at random, and the courier shows the officers old attempts and edited ones.
#[test]
fn no_nonce_signs_twice_and_the_order_is_signed_in_the_end() {
    for seed in 0..20 {
        let mut ceremony = Ceremony::new(2, 2, seed);
        let (mut signers, mut coordinator) = (
            [1, 2].map(|officer| ceremony.create_signer(officer)),
            ceremony.create_coordinator(),
        );
        let (mut attempts, mut used_commitments) = (Vec::new(), HashSet::new());
        for _ in 0..60 {
            let index = ceremony.rng.random_range(0..2);
            match ceremony.rng.random_range(0..12) {
                0 => signers[index] = ceremony.create_signer(index as u16 + 1),
                1 => coordinator = ceremony.create_coordinator(),
                2 => drop(ceremony.advance(&mut coordinator, ceremony.expiry_ms())),
                3..7 => {
                    coordinator.add_reply(signers[index].reply().clone());
                    ceremony.advance(&mut coordinator, 1);
                }
                _ if !attempts.is_empty() => {
                    let age = ceremony.rng.random_range(0..attempts.len().min(4));
                    let mut attempt: Attempt = Clone::clone(&attempts[attempts.len() - 1 - age]);
                    attempt.anchor.height += ceremony.rng.random_range(0..2);
                    if signers[index]
                        .sign_attempt(&attempt, &mut ceremony.rng)
                        .unwrap()
                    {
                        assert!(
                            used_commitments.insert(attempt.commitments[&(index as u16 + 1)]),
                            "seed={seed}"
                        );
                    }
                }
                _ => {}
            }
            if let Stage::Signing(attempt) = coordinator.build_request().stage {
                attempts.push(attempt);
            }
        }
        assert!(!used_commitments.is_empty(), "seed={seed}");
        let transaction = (0..3).find_map(|_| ceremony.exchange(&mut coordinator, &mut signers, 1));
        ceremony.check_transaction(&transaction.unwrap());
    }
}

#[test]
fn officer_signs_only_the_approved_order() {
    let mut ceremony = Ceremony::new(2, 2, 5);
    let mut signers = [1, 2].map(|officer| ceremony.create_signer(officer));
    ceremony.order.amount = 200;
    let mut coordinator = ceremony.create_coordinator();
    for _ in 0..3 {
        for signer in &mut signers {
            if let Stage::Signing(attempt) = coordinator.build_request().stage {
                assert!(signer.sign_attempt(&attempt, &mut ceremony.rng).unwrap());
            }
            coordinator.add_reply(Reply {
                order: ceremony.order,
                ..signer.reply().clone()
            });
        }
        assert_eq!(ceremony.advance(&mut coordinator, 1), None);
    }
    let order = ceremony.order;
    for (order, expected) in [
        (
            Order {
                network_id: Digest([9; 32]),
                ..order
            },
            "network_id=",
        ),
        (
            Order {
                account: order.payee.account,
                ..order
            },
            "not this reserve",
        ),
        (Order { number: 0, ..order }, "a number from 1"),
        (
            Order {
                amount: u64::MAX,
                ..order
            },
            "and the supply",
        ),
    ] {
        let error = Signer::new(
            Arc::clone(&ceremony.genesis),
            &ceremony.keys[0],
            order,
            &mut ceremony.rng,
        )
        .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn key_generation_refuses_replaced_messages() {
    let mut rng = ChaCha20Rng::seed_from_u64(6);
    let (mut generations, announcements) = start_generations(2, 3, &mut rng);
    let (mut other_generations, other_announcements) = start_generations(2, 3, &mut rng);
    let (_, larger_announcements) = start_generations(3, 3, &mut rng);
    let replace = |index: usize, announcement: &Announcement| {
        let mut announcements = announcements.clone();
        announcements[index] = announcement.clone();
        announcements
    };
    for (announcements, officer) in [
        (replace(0, &other_announcements[0]), 1),
        (replace(1, &announcements[2]), 2),
        (replace(2, &larger_announcements[2]), 3),
    ] {
        assert_eq!(
            generations[0].seal_shares(&announcements),
            Err(ReserveError::InvalidAnnouncement { officer })
        );
    }
    let mut shares = seal_all_shares(&mut generations, &announcements);
    assert_eq!(
        generations[0].seal_shares(&announcements).as_ref(),
        Ok(&shares[0])
    );
    let mut intercepted = announcements.clone();
    intercepted[1].encryption_key = other_announcements[1].encryption_key;
    assert_eq!(
        generations[0].seal_shares(&intercepted),
        Err(ReserveError::AnnouncementChanged)
    );
    shares[2] = other_generations[2]
        .seal_shares(&other_announcements)
        .unwrap();
    assert_eq!(
        generations[0]
            .compute_key(&announcements, &shares)
            .unwrap_err(),
        ReserveError::InvalidShares { officer: 3 }
    );
}

#[test]
fn tranche_has_at_most_two_significant_digits() {
    for (text, is_round) in [
        ("100", true),
        ("9900", true),
        ("1500000", true),
        ("0", false),
        ("50", false),
        ("150", false),
        ("1000.01", false),
        ("12300", false),
    ] {
        assert_eq!(
            check_tranche(text.parse::<Amount>().unwrap()).is_ok(),
            is_round,
            "{text}"
        );
    }
}
