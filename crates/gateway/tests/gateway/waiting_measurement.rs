//! Measures standing queries at the peak. It prints figures and asserts no speed.
//!
//! `cargo test --release --workspace --test gateway measure_standing_queries -- --ignored --nocapture`

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use futures::StreamExt;
use shardnote_api::{GatewayClient, Limits};
use shardnote_pir::{Operators, StandingQuery};
use shardnote_protocol::chain::ChainId;
use shardnote_protocol::encryption::CompactOutput;
use shardnote_protocol::network::Network;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::harness::*;
use crate::measurements::*;
use crate::mock_node::reserve_port;
use crate::operator_network::derive_operator_key;

/// The queries of each of 20 machines while 60,000 payees wait.
const QUERY_COUNT: usize = 12_000;
/// The queries start during these steps, and their outputs are sealed in the later ones.
const START_STEPS: std::ops::Range<usize> = 50..100;

async fn start_operators(network: &MockNetwork) -> Vec<GatewayProcess> {
    let ports = [(); 4].map(|()| reserve_port());
    let addresses = ports.each_ref().map(|port| port.local_addr().unwrap());
    let operators = addresses.iter().enumerate().map(|(index, address)| {
        derive_operator_key(index).to_operator(
            format!("operator-{index}"),
            vec![format!("http://{address}")],
        )
    });
    let path = network.build_config().network_file;
    let mut file = Network::from_toml(&fs::read_to_string(&path).unwrap()).unwrap();
    file.set_operators(operators.collect()).unwrap();
    fs::write(path, file.to_toml()).unwrap();
    let mut gateways = Vec::new();
    for (index, port) in ports.into_iter().enumerate() {
        let mut config = network.build_config();
        config
            .data_directory
            .set_file_name(format!("gateway-{index}"));
        let key_file = config
            .key_file
            .insert(config.data_directory.with_extension("key"));
        fs::write(&key_file, format!("{index:02x}").repeat(32)).unwrap();
        fs::set_permissions(key_file, Permissions::from_mode(0o600)).unwrap();
        (config.listen_address, config.limits) = (addresses[index], Limits::for_bulk_clients());
        config.limits.client_max_connections = QUERY_COUNT as u32;
        drop(port);
        gateways.push(GatewayProcess::from_config(network, config).await);
    }
    gateways
}

/// Reads all ticks up to `last_epoch`, and returns when it has found `output`.
async fn wait_for_output(
    client: GatewayClient,
    operators: Operators,
    output: CompactOutput,
    after_epoch: u64,
    last_epoch: u64,
) -> Result<Instant, String> {
    let slots = vec![output.recover_lookup_key()];
    let (mut query, request) =
        StandingQuery::new(&operators, slots, after_epoch, &mut rand::rng()).unwrap();
    let mut replies = client
        .open_standing_query(&request)
        .await
        .map_err(|error| error.to_string())?;
    let mut found_at = None;
    while query.read_epoch() < last_epoch {
        let reply = replies
            .next()
            .await
            .ok_or("the stream has ended")?
            .map_err(|error| error.to_string())?;
        let tick = query
            .accept_reply(reply)
            .map_err(|error| error.to_string())?;
        if let Some(record) = tick.and_then(|mut tick| tick.records.pop()?) {
            assert_eq!(record.output.commitment, output.commitment);
            found_at = Some(Instant::now());
        }
    }
    found_at.ok_or("no table had the output".into())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement that needs 24 idle cores, 12 GB of memory and 20,000 file descriptors"]
async fn measure_standing_queries() {
    shardnote_api::server::raise_descriptor_limit();
    let (network, steps) = generate_peak_ledger();
    let gateways = start_operators(&network).await;
    sleep(20 * STEP).await;
    let last_step = STEP_COUNT - 8;
    let (start, mut waits, mut cpu_seconds) = (Instant::now(), JoinSet::new(), Vec::new());
    for step in 0..STEP_COUNT {
        sleep_until(start + STEP * step as u32).await;
        cpu_seconds.push(
            gateways
                .iter()
                .map(GatewayProcess::read_cpu_seconds)
                .sum::<f64>(),
        );
        // A shard block is one step older than its seal.
        for &chain in steps[0].keys().rev() {
            let lead = usize::from(matches!(chain, ChainId::Shard(_)));
            if let Some(heights) = steps.get(step + lead) {
                network.publish_chain(chain, heights[&chain]);
            }
        }
        for _ in (0..QUERY_COUNT / START_STEPS.len()).filter(|_| START_STEPS.contains(&step)) {
            let seal_step = rand::random_range(START_STEPS.end..last_step);
            let height = steps[seal_step - 1][&SHARD_CHAIN] as usize + 1;
            let block = &network.ledger.chains[&SHARD_CHAIN].blocks[height];
            let output = block.body.transactions()[0].effects.outputs[0]
                .compact
                .clone();
            let entry_index = waits.len() % 4;
            let operators = Operators {
                network_id: *network.genesis.id(),
                peer_keys: [1, 2, 3].map(|offset| {
                    derive_operator_key((entry_index + offset) % 4)
                        .encryption_key()
                        .0
                }),
            };
            let client = network.create_client(&gateways[entry_index].url, &Default::default());
            let wait =
                wait_for_output(client, operators, output, step as u64 - 1, last_step as u64);
            waits.spawn(async move {
                wait.await
                    .map(|time| time - (start + STEP * seal_step as u32))
            });
        }
    }
    let results = timeout(TIMEOUT, waits.join_all()).await.unwrap();
    let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
    println!(
        "failed_count={} first_error={:?}",
        errors.len(),
        errors.first()
    );
    for (name, range) in [
        ("without queries", 10..START_STEPS.start),
        ("while they start", START_STEPS),
        ("with all queries", START_STEPS.end..last_step),
    ] {
        let seconds = (STEP * range.len() as u32).as_secs_f64();
        println!(
            "cores of 4 gateways {name}: {:.2}",
            (cpu_seconds[range.end] - cpu_seconds[range.start]) / seconds
        );
    }
    println!("one gateway: {}", gateways[0].describe_usage());
    print_delays("seal to record", results.into_iter().flatten().collect());
}
