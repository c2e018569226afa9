//! Real wallets pay on real processes, and everything that operators can see is searched.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use shardnote_api::{ClientOptions, GatewayClient};
use shardnote_command::{
    block_on, cancel_on_signal,
    files::{edit_toml, write_toml},
    output::print_progress,
};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_gateway::GatewayConfig;
use shardnote_load::network::{NetworkSettings, generate_benchmark_network, open_devnet};
use shardnote_protocol::{
    address::TextForm,
    amount::Amount,
    builder::PlannedOutput,
    chain::{ChainId, ShardId},
    encryption::OutputRole,
    request::{PaymentUri, RequestKind},
    text::Memo,
    transaction::Shape,
};
use shardnote_wallet::{
    KeyDerivation, Operation, PaymentOptions, PaymentRequest, PaymentStatus, RequestTerms, Wallet,
    WalletOptions, WalletSetup, generate_payment_id,
};
use walkdir::WalkDir;

use super::{
    commands::WalletCommands,
    recorder::{MessageLog, fetch_page, record_log},
    search::{Findings, Label, Patterns},
};

const SHARD_COUNT: u8 = 2;
/// The filter of 9 nodes of each committee. One node and the gateway trace their libraries too.
const OWN_TRACE_FILTER: &str = "info,shardnote=trace";
/// Three of them need a sweep, and the treasury covers all of them.
const WAGE_RANGE: std::ops::Range<u64> = 60_000_000_000..80_000_000_000;
const WAGE_COUNT: usize = 3;
const LIGHT_GATEWAY_COUNT: usize = 4;

/// The findings in what operators see, and in the wallets' own files as a control.
pub(crate) struct LeakResult {
    pub findings: Vec<Findings>,
    pub wallet_findings: Findings,
}

/// Runs the payments on a new network and searches its recordings.
pub(crate) fn search_processes(epoch_ms: Option<u64>) -> Result<LeakResult> {
    let directory = tempfile::TempDir::with_prefix("shardnote-privacy-")?;
    let directory = directory.path();
    let settings = NetworkSettings {
        shard_count: Some(SHARD_COUNT.into()),
        epoch_ms,
        ..NetworkSettings::default()
    };
    generate_benchmark_network(directory, &settings, None)?;
    let mut devnet = open_devnet(directory)?;
    devnet.reserve_ports()?;
    let log_directory = directory.join("logs");
    fs::create_dir(&log_directory)?;
    let mut log_threads = Vec::new();
    for process in devnet.list_processes().cloned().collect::<Vec<_>>() {
        let is_first = process.member.is_none_or(|member| member.signer_index == 0);
        let filter = if is_first { "trace" } else { OWN_TRACE_FILTER };
        devnet.add_environment_variable(&process, "SHARDNOTE_LOG", filter);
        log_threads.push(record_log(
            process.get_log_path(directory),
            log_directory.join(&process.name),
        )?);
    }
    let _guard = devnet.create_stop_guard(true)?;
    let (node_log, gateway_log) = (MessageLog::default(), MessageLog::default());
    let (patterns, pages, commands) = block_on(cancel_on_signal(async {
        let gateway_urls = install_proxies(&devnet, &node_log, &gateway_log).await?;
        devnet.start().await?;
        let mut commands = WalletCommands::new(&devnet, gateway_urls.clone());
        let patterns = make_payments(&devnet, gateway_urls, &mut commands).await?;
        let mut pages = Vec::new();
        for process in devnet.list_processes() {
            pages.push(fetch_page(process.port, "/metrics").await?);
            if process.is_gateway() {
                pages.push(fetch_page(process.port, "/status.json").await?);
            }
        }
        Ok((patterns, pages, commands))
    }))?;
    devnet.stop()?;
    for thread in log_threads {
        thread.join().expect("copying does not panic")?;
    }

    print_progress("Searching the recordings");
    let wallet_log_findings = commands.search_logs(patterns.clone());
    let searcher = patterns.into_searcher();
    let search_files = |source, name| {
        let mut failure = Ok(());
        let files = read_files(&directory.join(name));
        let files = files.map_while(|file| file.map_err(|error| failure = Err(error)).ok());
        let findings = searcher.search_records(source, files);
        failure.map(|()| findings)
    };
    Ok(LeakResult {
        findings: vec![
            searcher.search_records("wallet_to_gateway_messages", gateway_log.list_records()),
            searcher.search_records("gateway_to_node_messages", node_log.list_records()),
            searcher.search_records("metrics", pages),
            search_files("data_directories", "data")?,
            search_files("logs", "logs")?,
            wallet_log_findings,
        ],
        wallet_findings: search_files("wallet_directories", "wallets")?,
    })
}

/// Returns the files under `directory`, without most of the zeros at their ends.
fn read_files(directory: &Path) -> impl Iterator<Item = Result<Vec<u8>>> + use<> {
    WalkDir::new(directory).into_iter().map(|entry| {
        let entry = entry?;
        let mut contents = match entry.file_type().is_file() {
            true => fs::read(entry.path())?,
            false => Vec::new(),
        };
        let last_index = contents.iter().rposition(|byte| *byte != 0);
        contents.truncate(last_index.map_or(0, |index| index + size_of::<u64>()));
        Ok(contents)
    })
}

/// Routes the gateway's requests through `node_log`, which so gets every block of every chain.
/// Returns URLs that reach the gateway through `gateway_log`, as many as a light wallet needs.
async fn install_proxies(
    devnet: &Devnet,
    node_log: &MessageLog,
    gateway_log: &MessageLog,
) -> Result<Vec<String>> {
    let mut network = devnet.network().clone();
    for node in &mut network.nodes {
        node.api_url = node_log.start_proxy(node.api_url.clone()).await?;
    }
    let network_file = devnet.directory().join("recorded-network.toml");
    write_toml(&network_file, &network)?;
    let gateway = devnet.find_process("gateway-0")?;
    edit_toml(
        &gateway.get_config_path(devnet.directory()),
        |config: &mut GatewayConfig| {
            config.network_file = network_file;
        },
    )?;
    try_join_all((0..LIGHT_GATEWAY_COUNT).map(|_| gateway_log.start_proxy(gateway.api_url()))).await
}

async fn pay(payer: &Wallet, operation: Operation) -> Result<()> {
    let options = PaymentOptions {
        allow_delay: true,
        ..PaymentOptions::default()
    };
    let status = payer
        .pay(&PaymentRequest::new(operation), &options)
        .await?
        .status;
    ensure!(
        status == PaymentStatus::Settled,
        "a payment ended with status={status}"
    );
    Ok(())
}

async fn wait_for_balance(wallet: &Wallet) -> Result<()> {
    let timing = wallet.genesis().timing;
    for _ in 0..timing.anchor_window_ms / timing.epoch_ms {
        wallet.sync().await?;
        if wallet.get_balance().await?.private.0 > 0 {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(timing.epoch_ms)).await;
    }
    bail!("a wallet has not found a settled payment within the anchor window")
}

fn generate_memo() -> Memo {
    let text = hex::encode(rand::random::<[u8; 12]>());
    text.parse().expect("the text fits a memo")
}

/// Returns an output with a random memo to a fresh address of `payee`.
fn plan_output(payee: &Wallet, amount: u64, part_index: u32) -> PlannedOutput {
    PlannedOutput {
        memo: generate_memo(),
        part_index,
        ..PlannedOutput::new(payee.generate_address(), amount, OutputRole::Payment)
    }
}

/// Makes payments of every shape within and across shards, and returns all their values.
async fn make_payments(
    devnet: &Devnet,
    gateways: Vec<String>,
    commands: &mut WalletCommands,
) -> Result<Patterns> {
    print_progress("Paying with real proofs");
    let options = WalletOptions {
        gateways,
        ..WalletOptions::default()
    };
    let mut patterns = Patterns::default();
    let mut wallets = Vec::new();
    for (shard, is_light) in [(ShardId(0), false), (ShardId(1), false), (ShardId(1), true)] {
        let directory = get_member_directory(devnet, wallets.len());
        let setup = WalletSetup {
            key_derivation: KeyDerivation::Minimal,
            allow_benchmark_network: true,
            is_light,
            ..WalletSetup::new(directory, devnet.network_file(), shard)
        };
        let (wallet, mnemonic) = Wallet::create(&setup, WALLET_PASSPHRASE, options.clone()).await?;
        patterns.add_bytes(Label::Private("key"), mnemonic.to_phrase().as_bytes());
        patterns.add_bytes(Label::Private("key"), &*mnemonic.to_seed());
        patterns.add_keys(&mnemonic.derive_spending_key());
        wallets.push(wallet);
    }
    let treasury = devnet.open_treasury(options).await?;
    let (first, second, light) = (&wallets[0], &wallets[1], &wallets[2]);
    let terms = RequestTerms {
        id: generate_payment_id(),
        kind: RequestKind::Invoice,
        amount: None,
        memo: Some(generate_memo()),
        lifetime: None,
    };
    let invoice = PaymentUri::parse_payee(
        &light.create_request(terms).await?.uri,
        light.genesis().id(),
    )?;
    let tag_key = invoice.tag_key.context("the invoice has no tag key")?;
    patterns.add_bytes(Label::Private("key"), &tag_key.0);

    let payees = [first, second].repeat(WAGE_COUNT).into_iter();
    let wages = (payees.zip(1..))
        .map(|(payee, index)| plan_output(payee, rand::random_range(WAGE_RANGE), index));
    let outputs =
        wages.chain([invoice.plan_output(WAGE_RANGE.end + rand::random_range(WAGE_RANGE))]);
    pay(&treasury, Operation::Private(outputs.collect())).await?;
    wait_for_balance(light).await?;
    let [small_amount, public_amount] = [(); 2].map(|()| rand::random_range(WAGE_RANGE) / 2);
    let large_amount = 2 * WAGE_RANGE.end + rand::random_range(WAGE_RANGE) / 8;
    let payments = [
        (first, second, large_amount),
        (second, first, small_amount),
        (
            light,
            first,
            small_amount + rand::random_range(WAGE_RANGE) / 2,
        ),
    ];
    try_join_all(payments.map(|(payer, payee, amount)| {
        pay(
            payer,
            Operation::Private(vec![plan_output(payee, amount, 0)]),
        )
    }))
    .await?;
    pay(
        second,
        Operation::Unshield {
            amount: public_amount,
        },
    )
    .await?;

    pay_with_commands(devnet, &wallets, commands, &mut patterns).await?;

    let genesis = &devnet.network().genesis;
    patterns.add_amount(Label::Public("unshielded_amount"), public_amount);
    patterns.add_amount(Label::Public("supply"), genesis.supply());
    patterns.add_bytes(Label::Public("network_id"), &genesis.id().0);
    for member in devnet.list_processes().filter_map(|process| process.member) {
        patterns.add_bytes(Label::Public("node_key"), &member.public_key.0);
    }
    wallets.push(treasury);
    add_outputs(devnet, &wallets, &mut patterns).await?;
    Ok(patterns)
}

fn get_member_directory(devnet: &Devnet, member_index: usize) -> PathBuf {
    devnet.get_wallet_directory(&format!("member-{member_index}"))
}

/// Runs the commands of an employer, a shop and a member with a light wallet, and then
/// `wallet history` for each of `wallets`.
async fn pay_with_commands(
    devnet: &Devnet,
    wallets: &[Wallet],
    commands: &mut WalletCommands,
    patterns: &mut Patterns,
) -> Result<()> {
    let network_id = devnet.network().genesis.id();
    let generate_row = |payee: &Wallet| {
        let amount = Amount(rand::random_range(WAGE_RANGE) / 4);
        (
            payee.generate_address().to_text(network_id),
            amount,
            generate_memo().to_string(),
        )
    };
    let (mut csv, mut total) = (String::from("address,amount,memo\n"), 0);
    for (address, amount, memo) in [0, 1, 1].map(|index| generate_row(&wallets[index])) {
        csv += &format!("{address},{amount},{memo}\n");
        total += amount.0;
    }
    patterns.add_amount(Label::Private("amount"), total);
    let payroll_file = devnet.directory().join("payroll.csv");
    fs::write(&payroll_file, csv)?;
    let payroll_file = payroll_file.to_string_lossy();
    let payroll = [
        "payroll",
        &payroll_file,
        "--memo-column",
        "memo",
        "--yes",
        "--allow-delay",
    ];
    commands
        .run_command(&get_member_directory(devnet, 0), &payroll)
        .await?;

    let (address, amount, memo) = generate_row(&wallets[0]);
    let amount = amount.to_string();
    let send = [
        "send",
        "--to",
        &address,
        "--amount",
        &amount,
        "--memo",
        &memo,
        "--allow-delay",
    ];
    commands
        .run_command(&get_member_directory(devnet, 1), &send)
        .await?;

    let [shop, light] = [1, 2].map(|index| get_member_directory(devnet, index));
    for (payer, payee) in [(&light, &shop), (&shop, &light)] {
        let amount = Amount(rand::random_range(WAGE_RANGE) / 8).to_string();
        let memo = generate_memo().to_string();
        let request = ["request", "--amount", &amount, "--memo", &memo];
        let invoice = commands.run_command(payee, &request).await?;
        let invoice = invoice.trim();
        if let Some(tag_key) = PaymentUri::parse_payee(invoice, network_id)?.tag_key {
            patterns.add_bytes(Label::Private("key"), &tag_key.0);
        }
        let send = [
            "send",
            "--to",
            invoice,
            "--amount",
            &amount,
            "--allow-delay",
        ];
        commands.run_command(payer, &send).await?;
        commands.run_command(payee, &["requests"]).await?;
    }
    (commands.run_command(&shop, &["sweep", "--allow-delay"])).await?;
    for member_index in 0..wallets.len() {
        commands
            .run_command(&get_member_directory(devnet, member_index), &["history"])
            .await?;
    }
    Ok(())
}

/// Opens every output of a transaction without a clear debit with the key of its payer.
async fn add_outputs(devnet: &Devnet, wallets: &[Wallet], patterns: &mut Patterns) -> Result<()> {
    let network = devnet.network();
    let client = GatewayClient::new(
        &network.gateways[0],
        network.genesis.id(),
        &ClientOptions::default(),
    )?;
    let mut shapes = Vec::new();
    for chain in network.genesis.list_shards().map(ChainId::Shard) {
        let mut height = 1;
        while let Some(segment) = client.get_blocks(chain, height, Duration::ZERO).await? {
            height += segment.blocks.len() as u64;
            let transactions = segment
                .blocks
                .iter()
                .flat_map(|block| block.body.transactions());
            for transaction in transactions.filter(|found| found.effects.debit.is_none()) {
                shapes.extend(transaction.effects.shape());
                for output in &transaction.effects.outputs {
                    let sent = wallets
                        .iter()
                        .find_map(|wallet| output.open_as_payer(wallet.viewing_key()));
                    patterns.add_output(&sent.context("an output has no known payer")?);
                }
            }
        }
    }
    ensure!(
        Shape::ALL.iter().all(|shape| shapes.contains(shape)),
        "the payments had only shapes={shapes:?}"
    );
    Ok(())
}
