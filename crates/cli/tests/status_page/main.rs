//! The gateway's status page in a real browser, on a real devnet.
//!
//! `SHARDNOTE_SCREENSHOTS=DIRECTORY` also saves screenshots; `degraded-1280.png` is the one in the docs.

mod browser;

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;
use shardnote_devnet::{Devnet, Signal, pay_address};
use shardnote_protocol::chain::{ChainId, ShardId, ZoneId};
use shardnote_wallet::WalletOptions;

use crate::browser::Browser;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_shardnote");
const TIMEOUT_EPOCHS: u32 = 60;

/// Waits until the text of the element at `selector` matches the regular expression `pattern`.
#[track_caller]
fn wait_for_text(browser: &Browser, devnet: &Devnet, selector: &str, pattern: &str) {
    let deadline = Instant::now() + devnet.epoch() * TIMEOUT_EPOCHS;
    let text = format!("document.querySelector('{selector}')?.textContent");
    while browser.evaluate_expression(&format!("/{pattern}/.test({text})")) != true {
        assert!(
            Instant::now() < deadline,
            "{selector} is {}; expected /{pattern}/",
            browser.evaluate_expression(&text)
        );
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Asserts that the page fits a phone and a desktop, and shows no raw `name=value` pair.
#[track_caller]
fn check_layout(browser: &Browser, name: &str) {
    for width in [320, 1280] {
        browser.set_viewport(width, 400);
        let overflow =
            "document.documentElement.scrollWidth > document.documentElement.clientWidth";
        assert_eq!(
            browser.evaluate_expression(overflow),
            false,
            "width={width}"
        );
        if let Some(directory) = std::env::var_os("SHARDNOTE_SCREENSHOTS") {
            let height = browser.evaluate_expression("document.body.offsetHeight");
            browser.set_viewport(width, height.as_u64().unwrap() as u32 + 1);
            let path = Path::new(&directory).join(format!("{name}-{width}.png"));
            std::fs::write(path, browser.take_screenshot()).unwrap();
        }
    }
    let text = browser.evaluate_expression("document.body.innerText");
    assert!(!text.as_str().unwrap().contains('='), "{text}");
}

/// Waits until the page and `shardnote status` both have the summary `expected`.
#[track_caller]
fn wait_for_summary(browser: &Browser, devnet: &Devnet, level: &str, expected: &str) {
    wait_for_text(
        browser,
        devnet,
        &format!("#summary.{level}"),
        &format!("^{expected}$"),
    );
    let deadline = Instant::now() + devnet.epoch() * TIMEOUT_EPOCHS;
    loop {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(["status", "--network"])
            .arg(devnet.network_file());
        let text = String::from_utf8(command.output().unwrap().stdout).unwrap();
        if text.lines().any(|line| line == format!("{expected}.")) {
            return;
        }
        assert!(Instant::now() < deadline, "{text}");
    }
}

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn status_page_follows_payments_and_faults() {
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new(EXECUTABLE)
        .args(["devnet", "up", "--shards", "4", "--zones", "2", "--dir"])
        .arg(directory.path())
        .status()
        .unwrap();
    assert!(status.success());
    let devnet = Devnet::open(directory.path())
        .unwrap()
        .with_executable(EXECUTABLE);
    let _guard = devnet.create_stop_guard(false).unwrap();
    let browser = Browser::start(1280, 900);
    let wait_for =
        |selector: &str, pattern: &str| wait_for_text(&browser, &devnet, selector, pattern);

    browser.open_page(&devnet.network().gateways[0]);
    let wait_for_summary = |level, expected| wait_for_summary(&browser, &devnet, level, expected);
    wait_for_summary("ok", "Payments work");
    wait_for("#operators.ok", "^5 of 5$");
    wait_for("#supply", "^conserved$");
    wait_for("#latency", "^no data$");
    wait_for("#latency-detail", "^no payment between shards settled");
    let list_children = |chain| {
        browser.evaluate_expression(&format!("[...document.querySelectorAll('#{chain} + .children > div > .chain')].map((card) => card.id)"))
    };
    assert_eq!(list_children("root"), json!(["zone-0", "zone-1"]));
    assert_eq!(list_children("zone-1"), json!(["shard-2", "shard-3"]));

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (treasury, address) = runtime.block_on(async {
        let payee = devnet
            .create_wallet("payee", ShardId(2), WalletOptions::default())
            .await
            .unwrap();
        (
            devnet
                .open_treasury(WalletOptions::default())
                .await
                .unwrap(),
            payee.address(),
        )
    });
    let pay = || {
        runtime
            .block_on(pay_address(&treasury, address.clone(), 1250))
            .unwrap()
    };
    pay();
    // The treasury's shield is the first transaction.
    wait_for("#throughput-detail", r"\n2 seen by this gateway$");
    wait_for("#latency", r"^\d+\.\d\d s$");
    wait_for("#refunds-detail", r"\n2 decided since genesis$");
    wait_for("#refunds", "^0$");

    // A selection outlives the updates of its own card and of the others.
    let height = "document.querySelector('#root > .detail').textContent";
    let selection = browser.evaluate_expression(
        "(getSelection().selectAllChildren(document.querySelector('#shard-0')), String(getSelection()))",
    );
    let old_height = browser.evaluate_expression(height);
    wait_for(
        "#root > .detail",
        &format!("^(?!{})", old_height.as_str().unwrap()),
    );
    assert!(
        selection.as_str().unwrap().contains("height"),
        "{selection}"
    );
    assert_eq!(
        browser.evaluate_expression("String(getSelection())"),
        selection
    );
    browser.evaluate_expression("getSelection().empty()");

    let gateways = ["gateway-3", "gateway-4"].map(|name| devnet.find_process(name).unwrap());
    devnet.kill_processes([gateways[0]]).unwrap();
    wait_for_summary("warning", "Payments work");
    wait_for("#operators.warning", "^4 of 5$");
    wait_for("#operators-detail", r"not serving: \S+3$");
    devnet.kill_processes([gateways[1]]).unwrap();
    wait_for_summary(
        "critical",
        "You can pay, but phones cannot see new payments",
    );
    check_layout(&browser, "operators");
    for gateway in gateways {
        devnet.start_process(gateway).unwrap();
    }
    wait_for_summary("ok", "Payments work");

    let zone_nodes: Vec<_> = devnet
        .list_nodes(ChainId::Zone(ZoneId(0)))
        .take(4)
        .collect();
    devnet.kill_processes(zone_nodes.iter().copied()).unwrap();
    wait_for_summary(
        "critical",
        "Members of shards 0 and 1 can pay only within their own shard",
    );
    wait_for("#zone-0 .critical", "^Stalled$");
    wait_for(
        "#shard-1 .warning",
        "^Members can pay only within this shard$",
    );
    wait_for("#shard-2 .ok", "^Members can pay$");
    wait_for("#latency", "^partly paused$");
    check_layout(&browser, "zone");
    for node in zone_nodes {
        devnet.start_process(node).unwrap();
    }
    wait_for_summary("ok", "Payments work");

    let shard_nodes: Vec<_> = devnet.list_nodes(ChainId::Shard(ShardId(3))).collect();
    devnet
        .kill_processes(shard_nodes[..2].iter().copied())
        .unwrap();
    wait_for("#shard-3 .nodes", "^8 of 10 nodes vote$");
    wait_for("#shard-3 .failures", "^No answer: shard-3-0, shard-3-1$");
    wait_for_summary("warning", "Payments work");
    if std::env::var_os("SHARDNOTE_SCREENSHOTS").is_some() {
        for _ in 0..10 {
            pay();
        }
    }
    check_layout(&browser, "degraded");

    for process in &shard_nodes[2..4] {
        devnet.signal_process(process, Signal::SIGSTOP).unwrap();
    }
    wait_for_summary("critical", "Members of shard 3 cannot pay");
    wait_for("#shard-3 .critical", "^Members cannot pay or be paid$");
    wait_for("#shard-3 .nodes", "^6 of 10 nodes vote$");
    wait_for(
        "#problems",
        "no payment at all is saved or received on shard-3",
    );
    // The root refunds receipts for a shard once that shard is past the refund timeout.
    std::thread::sleep(
        Duration::from_millis(devnet.network().genesis.timing.refund_timeout_ms)
            + devnet.epoch() * 2,
    );
    pay();
    wait_for("#refunds", "^1$");
    wait_for("#batches-detail", r"\n[1-9]\d* awaiting mint$");
    wait_for("#supply", "^conserved$");

    check_layout(&browser, "shard");
    assert_eq!(browser.take_console_messages(), json!([]));

    // The page renders these edits of the real report.
    let edit_reports = |statement: &str| {
        browser.evaluate_expression(&format!(
            "(window.realFetch ??= fetch.bind(window), window.fetch = async (...request) => {{
                const report = await (await realFetch(...request)).json();
                {statement};
                return Response.json(report);
            }}, true)"
        ))
    };
    edit_reports(
        "report.transactions_per_second = 2 / 60;
        report.chain_count = 9;
        report.network_name = '<b>' + 'w'.repeat(60)",
    );
    wait_for("#throughput", r"^0\.033.s$");
    wait_for("#summary-note", "^This gateway follows 7 of 9 chains.$");
    wait_for("#network-name", "^<b>w");
    check_layout(&browser, "long-name");
    edit_reports("await new Promise((resolve) => window.resumeFetch = resolve)");
    wait_for("#summary", "^This page cannot reach the gateway$");
    wait_for("#summary-note", r"The last report is [\d.]+ s old.$");
    assert_eq!(
        browser.evaluate_expression("document.querySelector('main').checkVisibility()"),
        false
    );
    browser.evaluate_expression("(window.fetch = realFetch, resumeFetch(), true)");
    wait_for("#summary", "^Members of shard 3 cannot pay$");

    browser.set_offline(true);
    wait_for("#summary", "^This device is offline$");
    check_layout(&browser, "offline");
    browser.set_offline(false);
    wait_for("#summary", "^Members of shard 3 cannot pay$");

    let gateway = devnet.find_process("gateway-0").unwrap();
    devnet.kill_processes([gateway]).unwrap();
    wait_for("#summary", "^This page cannot reach the gateway$");
    devnet.start_process(gateway).unwrap();
    wait_for("#summary", "^Members of shard 3 cannot pay$");
    wait_for("#refunds", "^1$");
}
