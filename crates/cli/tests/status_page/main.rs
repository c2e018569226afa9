//! The gateway's status page in a real browser, on a real devnet.
//!
//! `SHARDNOTE_SCREENSHOT=FILE` also saves a screenshot.

mod browser;

use std::process::Command;
use std::time::{Duration, Instant};

use serde_json::json;
use shardnote_devnet::{Devnet, Signal, pay_address};
use shardnote_protocol::chain::{ChainId, ShardId};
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

#[test]
#[ignore = "needs Chromium and chromedriver"]
fn status_page_follows_payments_and_faults() {
    let directory = tempfile::tempdir().unwrap();
    let status = Command::new(EXECUTABLE)
        .args([
            "devnet",
            "up",
            "--shards",
            "4",
            "--zones",
            "2",
            "--gateways",
            "1",
            "--dir",
        ])
        .arg(directory.path())
        .status()
        .unwrap();
    assert!(status.success());
    let devnet = Devnet::open(directory.path())
        .unwrap()
        .with_executable(EXECUTABLE);
    let _guard = devnet.create_stop_guard(false).unwrap();
    let browser = Browser::start(1280, 900);
    let wait_for = |selector, pattern| wait_for_text(&browser, &devnet, selector, pattern);

    browser.open_page(&devnet.network().gateways[0]);
    wait_for("#summary", "^7 of 7 chains healthy$");
    wait_for("#supply", "^conserved$");
    wait_for("#latency", "^no data$");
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

    let shard_nodes: Vec<_> = devnet.list_nodes(ChainId::Shard(ShardId(3))).collect();
    devnet
        .kill_processes(shard_nodes[..2].iter().copied())
        .unwrap();
    wait_for("#shard-3 .title", "degraded, 8.10 voting");
    wait_for("#summary", "^1 of 7 chains degraded$");
    assert_eq!(
        browser.evaluate_expression("document.querySelectorAll('#shard-3 .unreachable').length"),
        2
    );
    if let Some(path) = std::env::var_os("SHARDNOTE_SCREENSHOT") {
        for _ in 0..10 {
            pay();
        }
        browser.set_viewport(
            1280,
            browser
                .evaluate_expression("document.body.offsetHeight")
                .as_u64()
                .unwrap() as u32,
        );
        std::fs::write(path, browser.take_screenshot()).unwrap();
    }

    for process in &shard_nodes[2..4] {
        devnet.signal_process(process, Signal::SIGSTOP).unwrap();
    }
    wait_for("#shard-3 .title", "stalled, 6.10 voting");
    // The root refunds receipts for a shard once that shard is past the refund timeout.
    std::thread::sleep(
        Duration::from_millis(devnet.network().genesis.timing.refund_timeout_ms)
            + devnet.epoch() * 2,
    );
    pay();
    wait_for("#refunds", "^1$");
    wait_for("#batches-detail", r"\n[1-9]\d* awaiting mint$");
    wait_for("#supply", "^conserved$");

    browser.set_viewport(360, 700);
    assert_eq!(
        browser.evaluate_expression("document.documentElement.scrollWidth <= innerWidth"),
        true
    );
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
        report.chains.forEach((chain) => chain.health = 'healthy')",
    );
    wait_for("#throughput", r"^0\.033.s$");
    wait_for(
        "#summary",
        "^The network has a critical problem; this gateway follows 7 of 9 chains$",
    );
    edit_reports("await new Promise((resolve) => window.resumeFetch = resolve)");
    wait_for(
        "#summary",
        r"^The gateway does not answer; its last report is \d+ s old$",
    );
    assert_eq!(
        browser.evaluate_expression("document.querySelector('main').checkVisibility()"),
        false
    );
    browser.evaluate_expression("(window.fetch = realFetch, resumeFetch(), true)");
    wait_for("#summary", "^1 of 7 chains stalled$");

    let gateway = devnet.find_process("gateway-0").unwrap();
    devnet.kill_processes([gateway]).unwrap();
    wait_for("#summary", "^The gateway does not answer");
    devnet.start_process(gateway).unwrap();
    wait_for("#summary", "^1 of 7 chains stalled$");
    wait_for("#refunds", "^1$");
}
