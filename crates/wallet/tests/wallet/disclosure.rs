//! Rule WALLET-1: a disclosure verifies only if its payee can spend the payment.

use std::fs;

use shardnote_protocol::{
    address::TextForm, amount::Amount, encoding::encode, encryption::NoteSeed, network::Network,
};
use shardnote_wallet::{
    DisclosedPayment, Disclosure, OutputOpening, Payee, PaymentIdOrigin, PaymentOptions,
    RefundTerms, SaleSelector, Transfer, TransferAmount, Wallet, WalletError,
};

use crate::{harness::*, mock_gateway::Fault};

async fn verify_disclosure(
    harness: &Harness,
    disclosure: &Disclosure,
) -> Result<DisclosedPayment, String> {
    let network =
        Network::from_toml(&fs::read_to_string(harness.get_path("network.toml")).unwrap()).unwrap();
    let result = disclosure
        .verify(&network, &harness.build_options(&[]))
        .await;
    result.map_err(|error| error.to_string())
}

/// Builds the disclosure of the newest payment of `payer`, which the wallet refuses to make.
async fn forge_disclosure(payer: &Wallet) -> Disclosure {
    payer.sync().await.unwrap();
    let payment = payer.list_payments().await.unwrap().pop().unwrap();
    let result = payer.disclose_payment(&payment.id, None).await;
    assert!(matches!(result, Err(WalletError::NotDisclosable { .. })));
    let Some(Payee::Private(address)) = payment.payee else {
        panic!("the payment is not private");
    };
    Disclosure {
        epoch: payment.sealed_epoch.unwrap(),
        commitment: payment.output.unwrap().0,
        opening: OutputOpening::Ciphertext {
            address,
            seed: payment.seed.unwrap(),
        },
    }
}

#[tokio::test]
async fn disclosure_shows_one_payment_and_resists_edits() {
    let harness = Harness::start().await;
    let payer = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    pay_and_settle(&payer, &build_request("wage", payee.address(), 300)).await;
    pay_and_settle(&payer, &build_request("own", payer.address(), 5)).await;
    payee.sync().await.unwrap();
    let payee_id = payee.list_payments().await.unwrap()[0].id.to_string();

    // Rule PRIV-3: the gateway sees the same requests for both payments.
    let mut results = Vec::new();
    for id in ["wage", "own"] {
        let disclosure = payer
            .disclose_payment(&id.parse().unwrap(), None)
            .await
            .unwrap();
        harness.gateway.take_requests();
        let payment = verify_disclosure(&harness, &disclosure).await.unwrap();
        results.push((payment, harness.gateway.take_requests(), disclosure));
    }
    let [
        (payment, requests, valid),
        (other_payment, other_requests, other),
    ] = &results[..]
    else {
        unreachable!();
    };
    assert_eq!(
        (&payment.id, payment.amount.0, other_payment.amount.0),
        (&payee_id, 300, 5)
    );
    assert_eq!(requests, other_requests);

    let OutputOpening::Ciphertext { address, seed } = valid.opening.clone() else {
        panic!("the disclosure has no address");
    };
    for (edited, expected_cause) in [
        (
            Disclosure {
                opening: OutputOpening::Ciphertext {
                    address: payee.generate_address(),
                    seed,
                },
                ..valid.clone()
            },
            "does not pay its address",
        ),
        (
            Disclosure {
                opening: OutputOpening::Ciphertext {
                    address,
                    seed: NoteSeed([0; 32]),
                },
                ..valid.clone()
            },
            "does not pay its address",
        ),
        (
            Disclosure {
                epoch: other.epoch,
                commitment: other.commitment,
                ..valid.clone()
            },
            "does not pay its address",
        ),
        (
            Disclosure {
                epoch: other.epoch,
                ..valid.clone()
            },
            "does not hold its output",
        ),
        (
            Disclosure {
                epoch: u64::MAX,
                ..valid.clone()
            },
            "does not serve the epoch",
        ),
    ] {
        let error = verify_disclosure(&harness, &edited).await.unwrap_err();
        assert!(error.contains(expected_cause), "{error}");
    }
    harness.gateway.set_fault(Some(Fault::ForgeSignature));
    assert!(
        verify_disclosure(&harness, valid)
            .await
            .unwrap_err()
            .contains("CERT-3")
    );
}

#[tokio::test]
async fn unminted_and_refunded_payments_do_not_verify() {
    let harness = Harness::start().await;
    let payer = harness.create_founder(1000).await;
    let (payee, _) = harness.create_wallet("payee", 1).await;
    let options = PaymentOptions {
        allow_delay: true,
        ..build_saved_options()
    };
    harness.cut_off_shard(1);
    for (id, expected_cause) in [
        ("unminted", "mint of the epoch"),
        ("refunded", "was refunded"),
    ] {
        payer
            .pay(&build_request(id, payee.address(), 300), &options)
            .await
            .unwrap();
        harness.lock_chains().advance_epochs(12);
        let error = verify_disclosure(&harness, &forge_disclosure(&payer).await)
            .await
            .unwrap_err();
        assert!(error.contains(expected_cause), "{error}");
    }
}

/// Rule RETURN-4.
#[tokio::test]
async fn disclosure_of_a_refund_has_no_part_of_the_return_address_that_opens_the_purchase() {
    let harness = Harness::start().await;
    let (shop, options) = (
        harness.create_wallet("shop", 1).await.0,
        PaymentOptions::default(),
    );
    let customer = harness.create_founder(1000).await;
    let transfer = Transfer {
        id: "purchase".parse().unwrap(),
        id_origin: PaymentIdOrigin::Chosen,
        payee: shop.address().into(),
        amount: TransferAmount::Exact(843),
        memo: Default::default(),
    };
    let (purchase, _) = customer.prepare_transfer(transfer, &options).await.unwrap();
    let outcome = customer.pay(&purchase, &options).await.unwrap();
    let terms = RefundTerms {
        sale: SaleSelector::Receipt(outcome.receipt.unwrap()),
        amount: Some(Amount(12)),
        key: None,
        confirmed_equal_count: 0,
        payee: None,
        memo: None,
    };
    let transfer = shop
        .sales()
        .prepare_refund(terms, &options)
        .await
        .unwrap()
        .transfer;
    let address = transfer.payee.address.clone();
    let (refund, _) = shop.prepare_transfer(transfer, &options).await.unwrap();
    pay_and_settle(&shop, &refund).await;

    let network_id = shop.genesis().id();
    let text = shop
        .disclose_payment(&refund.id, None)
        .await
        .unwrap()
        .to_text(network_id);
    let mut disclosure = Disclosure::from_text(&text, network_id).unwrap();
    let refund_seed = shop.list_payment_parts(&refund.id).await.unwrap()[0]
        .seed
        .clone()
        .unwrap();
    let bytes = encode(&disclosure);
    for secret in [
        &address.transmission_key[..],
        &address.diversifier.0,
        &refund_seed.0,
    ] {
        assert!(!bytes.windows(secret.len()).any(|window| window == secret));
    }
    let payment = verify_disclosure(&harness, &disclosure).await.unwrap();
    customer.sync().await.unwrap();
    let received = customer.list_payments().await.unwrap().pop().unwrap();
    assert_eq!(
        (payment.id, payment.amount.0),
        (received.id.to_string(), 12)
    );

    let OutputOpening::Note(note) = &mut disclosure.opening else {
        panic!("the disclosure has an address");
    };
    note.value += 1;
    assert!(verify_disclosure(&harness, &disclosure).await.is_err());
    let (income, name) = (shop.income(), Default::default());
    let refusal = income.confirm_payments(&address, &[], &name).await;
    assert_eq!(
        refusal.err().map(|error| error.code()),
        Some("invalid_argument")
    );
}
