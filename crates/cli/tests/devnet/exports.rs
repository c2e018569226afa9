//! Where a command may write its output.

use std::{
    fs,
    os::unix::fs::{FileTypeExt, symlink},
};

use nix::{sys::stat::Mode, unistd::mkfifo};

use crate::support::{TestDevnet, assert_error};

#[test]
fn output_replaces_no_wallet_file_link_or_pipe() {
    let devnet = TestDevnet::start_with_options("--shards 1 --gateways 1");
    let root = devnet.root.path();
    let address = devnet.create_wallet("shop", 0);
    devnet.create_wallet("other", 0);
    fs::create_dir_all(root.join("other/parameters")).unwrap();
    devnet.run("wallet --dir shop request --id order-1 --amount 3");
    fs::write(root.join("wages.csv"), format!("to,amount\n{address},1")).unwrap();
    fs::write(root.join("shop/api-token"), "token").unwrap();
    fs::copy(root.join("shop/wallet.sqlite"), root.join("copy")).unwrap();
    symlink("shop/wallet.sqlite", root.join("wallet-link")).unwrap();
    mkfifo(&root.join("pipe"), Mode::S_IRWXU).unwrap();

    for (path, expected) in [
        ("shop/wallet.sqlite", "wallet's file"),
        ("shop/wallet.sqlite-wal", "wallet's file"),
        ("shop/api-token", "wallet's file"),
        ("other/wallet.sqlite", "wallet's file"),
        ("other/api-token", "wallet's file"),
        ("other/payroll.lock", "wallet's file"),
        ("other/parameters/key", "wallet's file"),
        ("wallet-link", "wallet's file"),
        ("copy", "wallet's file"),
        ("pipe", "a pipe"),
    ] {
        // The payroll lacks funds, and a refused payroll renames its previous result.
        for command in ["history --csv", "payroll wages.csv --yes --result"] {
            assert_error(
                root,
                &format!("wallet --dir shop {command} {path}"),
                expected,
            );
        }
    }
    let requests = devnet.run("wallet --dir shop requests");
    assert_eq!(requests["requests"][0]["id"], "order-1");
    assert!(
        fs::metadata(root.join("pipe"))
            .unwrap()
            .file_type()
            .is_fifo()
    );

    fs::write(root.join("shop/sales.csv"), "").unwrap();
    symlink("shop/sales.csv", root.join("link.csv")).unwrap();
    devnet.run("wallet --dir shop history --csv link.csv");
    assert!(root.join("link.csv").is_symlink());
    assert!(
        fs::read_to_string(root.join("shop/sales.csv"))
            .unwrap()
            .contains("amount")
    );
}
