//! Creating and restoring wallets, with the mistakes that people make there.

use std::{
    fs::File,
    io::{BufRead, BufReader, Write},
    process::Stdio,
};

use nix::pty::openpty;
use rand::{SeedableRng, rngs::StdRng};
use serde_json::Value;
use shardnote_protocol::{address::TextForm, chain::ShardId, keys::Mnemonic};

use crate::support::{TestDevnet, assert_error, build_command};

/// Runs `wallet --dir NAME ARGUMENTS` with `secret` on stdin, and returns its JSON object.
pub fn set_up_wallet(devnet: &TestDevnet, name: &str, arguments: &str, secret: &str) -> Value {
    let arguments = format!("wallet --dir {name} {arguments} --network net/network.toml");
    let mut command = build_command(devnet.root.path(), &arguments);
    let mut child = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    child
        .stdin
        .take()
        .unwrap()
        .write_all(secret.as_bytes())
        .unwrap();
    let output = child.wait_with_output().unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        output.status.success(),
        result.get("error").is_none(),
        "{result}"
    );
    result
}

/// Pastes `text` at the prompt of `restore`. Returns the result, and checks that no input is left
/// for the shell.
fn restore_at_terminal(devnet: &TestDevnet, name: &str, text: &str) -> Value {
    let terminal = openpty(None, None).unwrap();
    let arguments = format!("wallet --dir {name} restore --shard 1 --network net/network.toml");
    let mut command = build_command(devnet.root.path(), &arguments);
    command.stdin(terminal.slave.try_clone().unwrap());
    let mut child = command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut stderr_lines = BufReader::new(child.stderr.take().unwrap()).lines();
    assert!(stderr_lines.any(|line| line.unwrap().starts_with("Enter the mnemonic")));
    let mut keyboard = File::from(terminal.master);
    keyboard.write_all(text.as_bytes()).unwrap();
    let output = child.wait_with_output().unwrap();
    keyboard.write_all(b"next command\n").unwrap();
    let shell_input = BufReader::new(File::from(terminal.slave)).lines().next();
    assert_eq!(shell_input.unwrap().unwrap(), "next command");
    serde_json::from_slice(&output.stdout).unwrap()
}

fn restore_mnemonic_without_profile(devnet: &TestDevnet) {
    let mut rng = StdRng::seed_from_u64(1);
    let (mnemonic, words) = loop {
        let mnemonic = Mnemonic::generate(&mut rng);
        let words: Vec<_> = mnemonic.to_phrase().split(' ').map(String::from).collect();
        if Mnemonic::parse(&words[..12].join(" ")).is_ok() {
            break (mnemonic, words);
        }
    };
    let key = mnemonic.derive_spending_key().viewing_key().clone();
    let address = key.derive_address(ShardId(1), key.derive_diversifier(0));
    let address = address.to_text(devnet.open().network().genesis.id());
    devnet.run(&format!("devnet fund --dir net --to {address} --amount 5"));

    let phrase = format!("\u{feff}{}", words.join(", "));
    assert_eq!(
        set_up_wallet(devnet, "old", "restore", &phrase)["error_code"],
        "missing_shard"
    );
    let refusal = set_up_wallet(devnet, "old", "restore --shard 0", &phrase);
    assert!(
        refusal["error"].as_str().unwrap().contains("--shard 1"),
        "{refusal}"
    );
    assert_eq!(
        set_up_wallet(devnet, "old", "restore --shard 1", &phrase)["private"],
        "5.00"
    );
    for word_count in [6, 12] {
        let text: String = words
            .chunks(word_count)
            .map(|line| line.join(" ") + "\r\n")
            .collect();
        assert_eq!(
            restore_at_terminal(devnet, &format!("pasted-{word_count}"), &text)["private"],
            "5.00"
        );
    }
}

/// The scenarios that need no light wallet.
pub fn check_creation_and_restore(devnet: &TestDevnet) {
    let (root, create) = (
        devnet.root.path(),
        "wallet --dir new create --network net/network.toml --shard 1",
    );
    let (_, closed_pipe) = std::io::pipe().unwrap();
    for stdout in [
        Stdio::from(File::create("/dev/full").unwrap()),
        closed_pipe.into(),
    ] {
        let output = build_command(root, create).stdout(stdout).output().unwrap();
        assert!(!output.status.success());
        assert!(String::from_utf8_lossy(&output.stderr).contains("cannot show the mnemonic"));
        assert_error(root, "wallet --dir new address", "holds no wallet");
    }
    let created = devnet.run(create);
    devnet.run(&format!(
        "devnet fund --dir net --to {} --amount 7",
        created["address"].as_str().unwrap()
    ));
    let restore = |arguments| {
        set_up_wallet(
            devnet,
            "restored",
            arguments,
            created["mnemonic"].as_str().unwrap(),
        )
    };
    assert_eq!(restore("restore --shard 0")["error_code"], "wrong_shard");
    assert_eq!(restore("restore --light")["error_code"], "not_light");
    assert_eq!(restore("restore")["private"], "7.00");
    restore_mnemonic_without_profile(devnet);
}
