//! Rule HEAD-8: what a mnemonic recovers of standing requests and their payers' names.

use shardnote_light_wallet::{Payer, PayerDirectory, ReadMethod, select_name_inputs};
use shardnote_protocol::request::{PaymentUri, RequestKind};
use shardnote_wallet_core::{RequestTerms, WaitTarget};

use crate::harness::{Device, HOME_SHARD, World, build_options};

async fn write_name(device: &Device, request: &PaymentUri, name: &str) {
    let (address, name) = (request.address.clone(), name.parse().unwrap());
    let write = (device.context)
        .write_store(move |store| PayerDirectory::read(store)?.write_name(store, &address, &name));
    write.await.unwrap();
}

async fn add_payer(device: &Device, name: &str) -> PaymentUri {
    let entry = device.create_request(RequestTerms {
        id: name.parse().unwrap(),
        kind: RequestKind::Standing,
        amount: None,
        memo: None,
        lifetime: None,
    });
    let request =
        PaymentUri::parse_payee(&entry.await.unwrap().uri, device.genesis().id()).unwrap();
    write_name(device, &request, name).await;
    request
}

async fn list_payers(device: &Device) -> Vec<Payer> {
    device.sync().await.unwrap();
    let read = (device.context).read_store(|store| PayerDirectory::read(store)?.list_payers(store));
    read.await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn payments_and_merges_save_names_for_a_restore() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let longest_name = "面".repeat(16);
    let mut requests = Vec::new();
    for name in ["Bakery", &longest_name, "Unpaid tenant"] {
        requests.push(add_payer(&phone, name).await);
    }
    world.pay_request(&requests[0], 500).await;
    let invoice = phone.issue_request(RequestKind::Invoice).await;
    world.pay_request(&invoice, 7).await;
    phone.sync().await.unwrap();

    let payers = list_payers(&phone.restore_mnemonic(ReadMethod::Query).await).await;
    assert_eq!(payers.len(), 1);
    assert_eq!((&payers[0].name, &payers[0].request), (&None, &requests[0]));

    phone.pay_member("lunch", HOME_SHARD, 5).await;
    let payers = list_payers(&phone).await;
    let saved_flags = Vec::from_iter(payers.iter().map(|payer| payer.is_name_saved));
    assert_eq!(saved_flags, [true, false, true]);

    let inputs = phone.context.read_store(select_name_inputs).await.unwrap();
    let options = build_options(WaitTarget::Settled);
    phone.sweeper().merge_notes(inputs, &options).await.unwrap();
    let expected_payers = list_payers(&phone).await;
    assert!(expected_payers.iter().all(|payer| payer.is_name_saved));
    assert!(
        expected_payers
            .iter()
            .map(|payer| &payer.request)
            .eq(&requests)
    );
    for method in [ReadMethod::Query, ReadMethod::Scan] {
        let device = phone.restore_mnemonic(method).await;
        assert_eq!(list_payers(&device).await, expected_payers, "{method:?}");
    }
    phone.verify_restore(502 - 2 * phone.genesis().fee.0).await;
}

#[tokio::test(start_paused = true)]
async fn new_name_reaches_the_other_device_and_keeps_the_request() {
    let world = World::start().await;
    let phone = world.create_wallet().await;
    let request = add_payer(&phone, "Bakery").await;
    world.pay_request(&request, 500).await;
    let tablet = phone.restore_mnemonic(ReadMethod::Query).await;
    tablet.sync().await.unwrap();
    write_name(&tablet, &request, "Old bakery").await;
    phone.pay_member("lunch", HOME_SHARD, 5).await;
    tablet.sync().await.unwrap();
    tablet.pay_member("dinner", HOME_SHARD, 5).await;
    for device in [&phone, &tablet] {
        let expected = Payer {
            index: 1,
            name: Some("Old bakery".parse().unwrap()),
            is_name_saved: true,
            request: request.clone(),
        };
        assert_eq!(list_payers(device).await, [expected]);
    }
}
