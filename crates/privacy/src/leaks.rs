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
    block_on, cancel_on_signal, output::print_progress, raise_open_file_limit,
};
use shardnote_devnet::{Devnet, WALLET_PASSPHRASE};
use shardnote_load::network::{NetworkSettings, generate_benchmark_network, open_devnet};
use shardnote_protocol::{
    address::TextForm,
    amount::Amount,
    builder::PlannedOutput,
    chain::{ChainId, ShardId},
    encryption::{Output, OutputRole, SentNote},
    operator::QUERY_OPERATOR_COUNT,
    request::{PaymentUri, get_tag_period},
    transaction::Shape,
};
use shardnote_wallet::{
    Operation, PaymentOptions, PaymentRequest, PaymentStatus, Wallet, WalletOptions, WalletSetup,
};
use walkdir::WalkDir;

use super::{
    commands::WalletCommands,
    messages::Recordings,
    recorder::{fetch_page, record_log},
    search::{Findings, LOOKUP_KEY, Label, Patterns, Searcher},
    tills::{SEARCHED_TILL_NAME, Till},
    waits::{WaitResult, compare_waits},
    wallets::{build_setup, generate_memo, issue_invoice},
};

const SHARD_COUNT: u8 = 2;
/// The filter of 9 nodes of each committee. One node and the gateways trace their libraries too.
const OWN_TRACE_FILTER: &str = "info,shardnote=trace";
/// Three of them need a sweep, and the treasury covers all of them.
const WAGE_RANGE: std::ops::Range<u64> = 60_000_000_000..80_000_000_000;
const WAGE_COUNT: usize = 3;

pub(crate) struct LeakResult {
    pub waits: WaitResult,
    pub findings: Vec<Findings>,
    /// Searches that must find the private values with these labels.
    pub controls: Vec<(Findings, &'static [&'static str])>,
}

/// Runs the payments on a new network and searches its recordings.
pub(crate) fn search_processes(epoch_ms: Option<u64>) -> Result<LeakResult> {
    raise_open_file_limit();
    let directory = tempfile::TempDir::with_prefix("shardnote-privacy-")?;
    let directory = directory.path();
    let settings = NetworkSettings {
        shard_count: Some(SHARD_COUNT.into()),
        gateway_count: Some(QUERY_OPERATOR_COUNT),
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
    let recordings = Recordings::default();
    let ((mut patterns, till_patterns), pages, commands, waits) =
        block_on(cancel_on_signal(async {
            let gateway_urls = recordings.install_proxies(&devnet).await?;
            devnet.start().await?;
            let mut commands = WalletCommands::new(&devnet, gateway_urls.clone());
            let patterns = make_payments(&devnet, gateway_urls, &mut commands, &recordings).await?;
            let treasury = devnet.open_treasury(WalletOptions::default()).await?;
            let waits = compare_waits(&devnet, &treasury).await?;
            let mut pages = Vec::new();
            for process in devnet.list_processes() {
                pages.push(fetch_page(process.port, "/metrics").await?);
                if process.is_gateway() {
                    pages.push(fetch_page(process.port, "/status.json").await?);
                }
            }
            Ok((patterns, pages, commands, waits))
        }))?;
    devnet.stop()?;
    for thread in log_threads {
        thread.join().expect("copying does not panic")?;
    }

    print_progress("Searching the recordings");
    let wallet_log_findings = commands.search_logs(patterns.clone());
    recordings.check_methods()?;
    // Anyone can recover a lookup key from its output. A message with one would name its payee.
    let message_searcher = patterns.clone().into_searcher();
    patterns.remove_label(LOOKUP_KEY);
    let searcher = patterns.into_searcher();
    let search_files = |searcher: &Searcher, source, path: &str| {
        let mut failure = Ok(());
        let files = read_files(&directory.join(path));
        let files = files.map_while(|file| file.map_err(|error| failure = Err(error)).ok());
        let findings = searcher.search_records(source, files);
        failure.map(|()| findings)
    };
    Ok(LeakResult {
        waits,
        findings: vec![
            message_searcher.search_records(
                "wallet_to_gateway_messages",
                recordings.wallets.list_records(),
            ),
            message_searcher.search_records(
                "operator_to_operator_messages",
                recordings.operators.list_records(),
            ),
            message_searcher
                .search_records("gateway_to_node_messages", recordings.nodes.list_records()),
            searcher.search_records("metrics", pages),
            search_files(&searcher, "data_directories", "data")?,
            search_files(&searcher, "logs", "logs")?,
            wallet_log_findings,
            search_files(
                &till_patterns.into_searcher(),
                "till_directory",
                &format!("wallets/{SEARCHED_TILL_NAME}"),
            )?,
        ],
        controls: vec![
            (
                search_files(&searcher, "wallet_directories", "wallets")?,
                &["address", "amount", "memo"],
            ),
            (
                message_searcher
                    .search_records("planted_request", recordings.planted.list_records()),
                &["tag_key", "lookup_key"],
            ),
        ],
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

/// Returns an output with a random memo to a fresh address of `payee`.
fn plan_output(payee: &Wallet, amount: u64, part_index: u32) -> PlannedOutput {
    PlannedOutput {
        memo: generate_memo(),
        part_index,
        ..PlannedOutput::new(payee.generate_address(), amount, OutputRole::Payment)
    }
}

/// Makes payments of every shape within and across shards. Returns all their values, and those
/// that the searched till must not hold.
async fn make_payments(
    devnet: &Devnet,
    gateways: Vec<String>,
    commands: &mut WalletCommands,
    recordings: &Recordings,
) -> Result<(Patterns, Patterns)> {
    print_progress("Paying with real proofs");
    let options = WalletOptions {
        gateways,
        ..WalletOptions::default()
    };
    let mut patterns = Patterns::default();
    let mut wallets = Vec::new();
    for (shard, is_light) in [(ShardId(0), false), (ShardId(1), false), (ShardId(1), true)] {
        let setup = WalletSetup {
            is_light,
            ..build_setup(devnet, &format!("member-{}", wallets.len()), shard)
        };
        let (wallet, mnemonic) = Wallet::create(&setup, WALLET_PASSPHRASE, options.clone()).await?;
        patterns.add_bytes(Label::Private("key"), mnemonic.to_phrase().as_bytes());
        patterns.add_bytes(Label::Private("key"), &*mnemonic.to_seed());
        patterns.add_keys(&mnemonic.derive_spending_key());
        wallets.push(wallet);
    }
    let treasury = devnet.open_treasury(options.clone()).await?;
    let (first, second, light) = (&wallets[0], &wallets[1], &wallets[2]);
    let (invoice_id, invoice) = issue_invoice(light).await?;
    let tag_key = invoice.tag_key.context("the invoice has no tag key")?;
    let (network_id, day) = (
        light.genesis().id(),
        get_tag_period(light.sync().await?.timestamp_ms),
    );
    patterns.add_tag_key(&tag_key, network_id, day);
    let lookup_key = tag_key
        .derive_signing_key(network_id, day, 0)
        .compute_lookup_key();
    recordings
        .send_planted_request(devnet, tag_key, lookup_key)
        .await?;

    let payees = [first, second].repeat(WAGE_COUNT).into_iter();
    let wages = (payees.zip(1..))
        .map(|(payee, index)| plan_output(payee, rand::random_range(WAGE_RANGE), index));
    pay(&treasury, Operation::Private(wages.collect())).await?;
    let output = invoice.plan_output(WAGE_RANGE.end + rand::random_range(WAGE_RANGE));
    pay(&treasury, Operation::Private(vec![output])).await?;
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
    let payments = try_join_all(payments.map(|(payer, payee, amount)| {
        pay(
            payer,
            Operation::Private(vec![plan_output(payee, amount, 0)]),
        )
    }));
    let (invoice_id, memo) = (
        invoice_id.to_string(),
        invoice.plan_output(0).memo.to_string(),
    );
    let wait = ["request", "--id", &invoice_id, "--memo", &memo, "--wait"];
    let light_directory = get_member_directory(devnet, 2);
    tokio::try_join!(payments, commands.run_command(&light_directory, &wait))?;
    pay(
        second,
        Operation::Unshield {
            amount: public_amount,
        },
    )
    .await?;

    // The shop with the tills also runs the payroll.
    let mut tills = Vec::new();
    for name in [SEARCHED_TILL_NAME, "back"] {
        let price = rand::random_range(WAGE_RANGE) / 4;
        tills.push(Till::create(devnet, first, name, price, &options).await?);
    }
    for till in &tills {
        pay(second, Operation::Private(vec![till.sale.clone()])).await?;
    }
    pay_with_commands(devnet, &wallets, commands, &mut patterns).await?;
    wallets.push(treasury);
    let outputs = open_outputs(devnet, &wallets).await?;
    tills[1].add_keys(&mut patterns);
    let till_patterns = tills[0]
        .list_patterns(&wallets[0], patterns.clone(), &outputs)
        .await?;
    tills[0].add_keys(&mut patterns);

    let genesis = &devnet.network().genesis;
    patterns.add_amount(Label::Public("unshielded_amount"), public_amount);
    patterns.add_amount(Label::Public("supply"), genesis.supply());
    patterns.add_bytes(Label::Public("network_id"), &genesis.id().0);
    for member in devnet.list_processes().filter_map(|process| process.member) {
        patterns.add_bytes(Label::Public("node_key"), &member.public_key.0);
    }
    for (output, sent) in &outputs {
        patterns.add_output(sent);
        let lookup_key = output.compact.recover_lookup_key();
        patterns.add_bytes(LOOKUP_KEY, &lookup_key.context("a tag recovers no key")?);
    }
    Ok((patterns, till_patterns))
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
            let day = get_tag_period(wallets[0].sync().await?.timestamp_ms);
            patterns.add_tag_key(&tag_key, network_id, day);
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
async fn open_outputs(devnet: &Devnet, wallets: &[Wallet]) -> Result<Vec<(Output, SentNote)>> {
    let network = devnet.network();
    let client = GatewayClient::new(
        &network.gateways[0],
        network.genesis.id(),
        &ClientOptions::default(),
    )?;
    let (mut shapes, mut outputs) = (Vec::new(), Vec::new());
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
                    outputs.push((
                        output.clone(),
                        sent.context("an output has no known payer")?,
                    ));
                }
            }
        }
    }
    ensure!(
        Shape::ALL.iter().all(|shape| shapes.contains(shape)),
        "the payments had only shapes={shapes:?}"
    );
    Ok(outputs)
}
