//! Operators authenticate, and have shares that other clients cannot take.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use futures::StreamExt;
use shardnote_api::{ApiError, ClientOptions, Credentials, ListMessage, NodeClient, ServerId};
use shardnote_gateway::{GatewayConfig, GatewayError};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::network::Network;
use shardnote_protocol::operator::{Operator, OperatorKey};
use shardnote_protocol::operator_list::{ListApproval, OperatorList};
use shardnote_protocol::signature::SigningKey;
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

use crate::harness::*;
use crate::mock_node::{Behavior, KNOWN_OPERATOR_SEED, create_known_operator};

pub fn build_options(seed: [u8; 32], server: ServerId) -> ClientOptions {
    let key = OperatorKey::from_seed(&seed);
    ClientOptions {
        credentials: Some(Credentials { key, server }),
        ..ClientOptions::default()
    }
}

fn write_key_file(config: &mut GatewayConfig) {
    let path = config.network_file.with_file_name("operator.key");
    fs::write(&path, "77".repeat(32)).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    config.key_file = Some(path);
}

pub fn register_operator(config: &mut GatewayConfig) {
    write_key_file(config);
    let mut network =
        Network::from_toml(&fs::read_to_string(&config.network_file).unwrap()).unwrap();
    network
        .set_operators(vec![create_known_operator()])
        .unwrap();
    fs::write(&config.network_file, network.to_toml()).unwrap();
}

#[tokio::test]
async fn a_node_attributes_requests_only_to_a_listed_operator_that_means_to_reach_it() {
    let mut network = MockNetwork::start();
    let payments = network.generate_payments(SHARD, 1);
    let node = network.nodes[&SHARD_CHAIN][3].clone();
    let rows = [
        (KNOWN_OPERATOR_SEED, 3, Some(0)),
        (KNOWN_OPERATOR_SEED, 4, None),
        ([1; 32], 3, None),
    ];
    for (seed, signer_index, expected) in rows {
        let options = build_options(
            seed,
            ServerId::Node {
                chain: SHARD_CHAIN,
                signer_index,
            },
        );
        let client = NodeClient::new(&node.url(), network.genesis.id(), &options).unwrap();
        // The second submission follows a restart, in which the node has lost the session.
        for _ in 0..2 {
            wait_until(async || client.submit_transactions(&payments).await.ok()).await;
            let (origin, _) = node.submissions.lock().unwrap().pop().unwrap();
            assert_eq!(origin.operator_index, expected);
            network.set_behavior(SHARD_CHAIN, [3], Behavior::Dead);
            wait_until(async || client.get_status().await.err()).await;
            network.set_behavior(SHARD_CHAIN, [3], Behavior::Correct);
        }
    }
}

#[tokio::test]
async fn a_gateway_submits_as_its_operator_and_refuses_an_unlisted_key() {
    let mut network = MockNetwork::start();
    let mut config = network.build_config();
    write_key_file(&mut config);
    let error = open_gateway(config).await.err();
    assert!(matches!(error, Some(GatewayError::UnlistedOperator { .. })));

    let gateway = network.start_gateway_with(register_operator).await;
    let payments = network.generate_payments(SHARD, 1);
    assert_eq!(
        gateway.client.submit_transactions(&payments).await,
        Ok(vec![Ok(())])
    );
    let submissions = &network.nodes[&SHARD_CHAIN][1].submissions;
    let (origin, _) = wait_until(async || submissions.lock().unwrap().pop()).await;
    assert_eq!(origin.operator_index, Some(0));
}

/// Rules LIST-1 and LIST-2.
#[tokio::test]
async fn adopts_only_a_newer_list_with_7_approvals_and_keeps_it_after_a_restart() {
    let network = MockNetwork::start();
    let start_gateway = || {
        network.start_gateway_with(|config| {
            register_operator(config);
            config.limits.client_requests_per_second = 1;
        })
    };
    let (committees, keys) = (&network.ledger.committees, &network.ledger.network);
    let guest = OperatorKey::from_seed(&[1; 32])
        .to_operator("guest", vec![network.nodes[&ZONE_CHAIN][0].url()]);
    let host = Operator {
        urls: vec![network.nodes[&ZONE_CHAIN][1].url()],
        ..create_known_operator()
    };
    let sign_list = |sequence, operators: &[&Operator]| {
        let mut list = OperatorList {
            approval: ListApproval {
                sequence,
                signatures: Vec::new(),
            },
            operators: operators.iter().copied().cloned().collect(),
        };
        for index in 0..7 {
            list.add_approval(
                committees,
                &SigningKey::from_seed(&keys.node_seeds[&ChainId::Root][index]),
            )
            .unwrap();
        }
        list
    };
    let send_list = async |gateway: &RunningGateway, list: &OperatorList| {
        let message = ListMessage {
            sequence: 0,
            list: Some(list.clone()),
        };
        let exchange = async || match message.exchange_with(gateway.client.transport()).await {
            Err(ApiError::Overloaded { .. }) => None,
            result => Some(result.map(|reply| reply.list)),
        };
        wait_until(exchange).await
    };
    let gateway = start_gateway().await;
    let (first_list, second_list) = (sign_list(1, &[&host, &guest]), sign_list(2, &[&host]));
    let edits: [fn(&mut OperatorList); 4] = [
        |list| list.approval.signatures.truncate(6),
        |list| list.approval.signatures[6] = list.approval.signatures[0],
        |list| list.approval.sequence += 1,
        |list| list.operators[1].urls.clear(),
    ];
    for edit in edits {
        let mut list = first_list.clone();
        edit(&mut list);
        let error = send_list(&gateway, &list).await.unwrap_err();
        assert!(error.to_string().contains("LIST-1"), "{error}");
    }
    assert_eq!(
        send_list(&gateway, &first_list).await,
        Ok(Some(first_list.clone()))
    );
    let options = build_options([1; 32], ServerId::Gateway(host.public_key));
    let guest_client = network.create_client(&format!("http://{}", gateway.address), &options);
    let send_burst =
        || futures::future::try_join_all((0..200).map(|_| guest_client.list_chain_tips()));
    send_burst().await.unwrap();
    send_list(&gateway, &second_list).await.unwrap();
    assert!(matches!(
        send_burst().await,
        Err(ApiError::Overloaded { .. })
    ));
    drop(gateway);
    assert_eq!(
        send_list(&start_gateway().await, &first_list).await,
        Ok(Some(second_list))
    );
}

#[tokio::test]
async fn operators_and_probes_are_served_when_other_clients_have_exhausted_every_limit() {
    let mut network = MockNetwork::start();
    let gateway = network
        .start_gateway_with(|config| {
            register_operator(config);
            (
                config.limits.max_connections,
                config.limits.client_max_requests,
            ) = (8, 0);
        })
        .await;
    let refusal = gateway.client.list_chain_tips().await;
    assert!(matches!(refusal, Err(ApiError::Overloaded { .. })));
    let server = ServerId::Gateway(create_known_operator().public_key);
    let options = build_options(KNOWN_OPERATOR_SEED, server);
    let operator = network.create_client(&format!("http://{}", gateway.address), &options);
    let mut stream = operator.stream_blocks(SHARD_CHAIN, 1).await.unwrap();

    let mut idle_connections = Vec::new();
    for _ in 0..40 {
        idle_connections.push(TcpStream::connect(gateway.address).await.unwrap());
    }
    assert_eq!(gateway.get_page("/health").await.0, 200);
    assert_eq!(idle_connections[0].read(&mut [0]).await.unwrap(), 0);
    assert!(gateway.get_metric("refused_connections_total").await >= Some(32.0));
    network.run_epochs(1);
    let segment = tokio::time::timeout(TIMEOUT, stream.next()).await.unwrap();
    assert!(matches!(segment, Some(Ok(_))));
}
