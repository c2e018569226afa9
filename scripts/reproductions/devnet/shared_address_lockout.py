"""Watching wallets behind one address make the gateway refuse another wallet at that address."""

from harness import (
    Check,
    Devnet,
    Proxy,
    log_step,
    map_in_parallel,
    require_success,
    run_command,
    run_test,
    sleep_epochs,
)

WATCHER_COUNT = 100


def check_shared_address(devnet: Devnet) -> list[Check]:
    # A devnet raises the limits, so its gateway restarts with the defaults.
    config_file = devnet.directory / "processes" / "gateway-0" / "config.toml"
    config_file.write_text(config_file.read_text().split("[limits]")[0])
    devnet.kill_processes(["gateway-0"])
    require_success(run_command("devnet", "start-node", "--dir", devnet.directory, "gateway-0"))
    member, coworker = devnet.create_wallet("member", 0, "100"), devnet.create_wallet("coworker", 0)
    other_address = ("--gateway", Proxy(devnet.gateway_urls[0], source_host="127.0.0.2").url)

    def count_failures(*options: str) -> int:
        commands = [("balance",)] * 4 + [
            ("send", "--to", coworker.address, "--amount", "1", "--timeout", "15")
        ]
        replies = [member.run(*command, *options) for command in commands]
        log_step(f"options={options} errors={[reply.body.get('error') for reply in replies]}")
        return sum(reply.status != 0 for reply in replies)

    copies = map_in_parallel(
        lambda index: coworker.create_backup(f"watcher-{index}"), range(WATCHER_COUNT)
    )
    idle_failure_count = count_failures()
    watchers = [copy.start_command("watch") for copy in copies]
    sleep_epochs(15)
    other_failure_count, failure_count = count_failures(*other_address), count_failures()
    log_step(
        f"running watchers: {sum(watcher.poll() is None for watcher in watchers)} of {WATCHER_COUNT}"
    )
    return [
        Check("failed commands of 5, without watchers", 0, idle_failure_count, True),
        Check("failed commands of 5, from another address", 0, other_failure_count, True),
        Check("failed commands of 5, from the watchers' address", 0, failure_count),
    ]


run_test(check_shared_address, "--shards", 1, "--gateways", 1)
