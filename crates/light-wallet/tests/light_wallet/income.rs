//! Rules INCOME-1 to INCOME-3, for scan and light wallets.

use shardnote_light_wallet::ReadMethod;
use shardnote_protocol::{
    keys::WalletKind,
    request::{PaymentUri, RequestKind},
    text::PaymentId,
};
use shardnote_wallet_core::{
    IncomeProof, Operation, PaymentConfirmation, PaymentOptions, PaymentRequest, WaitTarget,
};

use crate::harness::*;

const CHALLENGE: &str = "Flat 4, 2027-02-01";

/// Pays `request` each of `amounts`, and confirms all payments to it.
async fn pay_and_confirm(
    payer: &Device,
    request: &PaymentUri,
    amounts: &[u64],
) -> PaymentConfirmation {
    for &amount in amounts {
        let payment = PaymentRequest::new(Operation::Private(vec![request.plan_output(amount)]));
        payer
            .pay(&payment, &PaymentOptions::default())
            .await
            .unwrap();
    }
    payer.world.wait_for_epochs(3).await;
    payer.sync().await.unwrap();
    let (income, name) = (payer.income(), "Ana Li".parse().unwrap());
    let confirmation = income.confirm_payments(&request.address, &[], &name).await;
    PaymentConfirmation::from_text(&confirmation.unwrap().to_text(), payer.genesis().id()).unwrap()
}

async fn verify_proof(
    verifier: &Device,
    proof: &IncomeProof,
    payer: &Device,
    challenge: &str,
) -> Result<u64, String> {
    let payers = [payer.income().get_identity().unwrap()];
    let income = verifier
        .income()
        .verify_proof(proof, &payers, challenge)
        .await;
    income
        .map(|income| income.total.0)
        .map_err(|error| error.to_string())
}

#[tokio::test(start_paused = true)]
async fn light_wallet_verifies_chosen_payments_with_one_request_each() {
    for kind in [WalletKind::Scan, WalletKind::Light] {
        let world = World::start().await;
        let employer = world.create_funded_wallet_of(kind, 1000).await;
        let (worker, landlord) = (
            world.create_wallet_of_kind(kind).await,
            world.create_wallet().await,
        );
        let request = worker.issue_request(RequestKind::Standing).await;
        let confirmation = pay_and_confirm(&employer, &request, &[100, 200, 400]).await;
        worker.pay_member("rent", REMOTE_SHARD, 650).await;
        world.save_traffic(20);
        world.wait_for_epochs(3).await;

        let restored = worker.restore_mnemonic(ReadMethod::Query).await;
        restored.sync().await.unwrap();
        let history = restored.list_payments().await.unwrap();
        let chosen = history
            .into_iter()
            .filter(|payment| [100, 400].contains(&payment.amount));
        let ids: Vec<PaymentId> = chosen.map(|payment| payment.id).collect();
        let proof = restored
            .income()
            .create_proof(&[confirmation], &ids, CHALLENGE)
            .await;
        let proof = IncomeProof::from_text(&proof.unwrap().to_text()).unwrap();

        let payers = [employer
            .restore_mnemonic(ReadMethod::Query)
            .await
            .income()
            .get_identity()
            .unwrap()];
        world.take_calls();
        let income = landlord
            .income()
            .verify_proof(&proof, &payers, CHALLENGE)
            .await
            .unwrap();
        let payments =
            (income.payments.iter()).map(|payment| (payment.amount.0, payment.payee_name.as_str()));
        assert_eq!(Vec::from_iter(payments), [(100, "Ana Li"), (400, "Ana Li")]);
        let methods = Vec::from_iter(world.take_calls().iter().map(|call| call.method));
        assert_eq!((income.total.0, methods), (500, vec!["GetSpendContext"; 2]));
    }
}

#[tokio::test(start_paused = true)]
async fn proof_needs_its_payer_its_payee_and_its_challenge() {
    let world = World::start().await;
    let (employer, second_wallet) = (
        world.create_funded_wallet(100).await,
        world.create_funded_wallet(100).await,
    );
    let (worker, landlord) = (world.create_wallet().await, world.create_wallet().await);
    let request = worker.issue_request(RequestKind::Standing).await;
    let wage = [pay_and_confirm(&employer, &request, &[10]).await];
    let own_payment = [pay_and_confirm(&second_wallet, &request, &[90]).await];

    let create_proof = async |confirmations: &[_]| {
        worker
            .income()
            .create_proof(confirmations, &[], CHALLENGE)
            .await
            .unwrap()
    };
    let proof = create_proof(&[wage.clone(), wage.clone()].concat()).await;
    assert_eq!(
        verify_proof(&landlord, &proof, &employer, CHALLENGE).await,
        Ok(10)
    );
    for (proof, challenge, expected_cause) in [
        (
            &create_proof(&own_payment).await,
            CHALLENGE,
            "none of the given payers",
        ),
        (
            &create_proof(&[wage.clone(), own_payment].concat()).await,
            CHALLENGE,
            "none of the given payers",
        ),
        (&proof, "Flat 5", "this challenge"),
        (&proof, " ", "challenge is empty"),
    ] {
        let cause = verify_proof(&landlord, proof, &employer, challenge)
            .await
            .unwrap_err();
        assert!(cause.contains(expected_cause), "{cause}");
    }
    assert!(
        landlord
            .income()
            .create_proof(&wage, &[], CHALLENGE)
            .await
            .is_err()
    );
    let own_address = employer.issue_request(RequestKind::Standing).await.address;
    let refusal = employer
        .income()
        .confirm_payments(&own_address, &[], &Default::default())
        .await;
    assert_eq!(refusal.unwrap_err().code(), "invalid_argument");

    let text = proof.to_text();
    for index in (0..text.len()).step_by(7) {
        let mut changed_text = text.clone();
        changed_text.replace_range(
            index..=index,
            if &text[index..=index] == "A" {
                "B"
            } else {
                "A"
            },
        );
        if let Ok(proof) = IncomeProof::from_text(&changed_text) {
            assert!(
                verify_proof(&landlord, &proof, &employer, CHALLENGE)
                    .await
                    .is_err(),
                "index={index}"
            );
        }
        assert!(IncomeProof::from_text(&text[..index]).is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn confirmed_payment_of_another_history_is_refused() {
    let (world, other_world) = (World::start().await, World::start().await);
    let (employer, worker) = (
        world.create_funded_wallet(100).await,
        world.create_wallet().await,
    );
    let request = worker.issue_request(RequestKind::Standing).await;
    let wage = [pay_and_confirm(&employer, &request, &[10]).await];
    let proof = worker
        .income()
        .create_proof(&wage, &[], CHALLENGE)
        .await
        .unwrap();
    other_world.save_traffic(8);
    other_world.wait_for_epochs(3).await;
    let landlord = other_world.create_wallet().await;
    let cause = verify_proof(&landlord, &proof, &employer, CHALLENGE)
        .await
        .unwrap_err();
    assert!(cause.contains("the ledger does not hold"), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn shop_proves_a_payment_to_its_till() {
    let (world, options) = (World::start().await, PaymentOptions::default());
    let shop = world.create_funded_wallet_of(WalletKind::Scan, 10).await;
    let customer = world.create_funded_wallet(100).await;
    let name = "front".parse().unwrap();
    let (_, key) = shop.tills().add_till(&name, &options).await.unwrap();
    let till = shop.import_till_key(&key, ReadMethod::Query).await;
    let invoice = till.issue_request(RequestKind::Invoice).await;
    let confirmations = [pay_and_confirm(&customer, &invoice, &[30]).await];
    let proof = (shop.income().create_proof(&confirmations, &[], CHALLENGE)).await;
    let total = verify_proof(&customer, &proof.unwrap(), &customer, CHALLENGE).await;
    assert_eq!(total, Ok(30));
}

#[tokio::test(start_paused = true)]
async fn confirmation_of_an_unsettled_payment_names_its_status() {
    let world = World::start().await;
    let payer = world.create_funded_wallet(100).await;
    world.start_refunds(REMOTE_SHARD).await;
    let payment = payer.build_payment("wage", REMOTE_SHARD, 10);
    let (address, name) = (world.create_payee(REMOTE_SHARD).address, Default::default());
    for (wait_target, status) in [
        (WaitTarget::Saved, "status=saved"),
        (WaitTarget::Settled, "status=refunded"),
    ] {
        let options = build_options(wait_target);
        payer.pay(&payment, &options).await.unwrap();
        for ids in [&[][..], std::slice::from_ref(&payment.id)] {
            let result = payer.income().confirm_payments(&address, ids, &name).await;
            let error = result.err().unwrap().to_string();
            assert!(error.contains(status), "{error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_omits_no_settled_payment_that_the_root_has_yet_to_seal() {
    let world = World::start().await;
    let employer = world.create_funded_wallet_of(WalletKind::Scan, 1000).await;
    let request = world.create_payee(HOME_SHARD);
    pay_and_confirm(&employer, &request, &[100]).await;
    world.cut_off_chains(&[shardnote_protocol::chain::ChainId::Root]);
    employer.pay_member("february", HOME_SHARD, 110).await;
    let (income, name) = (employer.income(), Default::default());
    let refusal = income.confirm_payments(&request.address, &[], &name).await;
    assert_eq!(
        refusal.err().map(|error| error.code()),
        Some("payment_unsealed")
    );
}
