"""Follows the upgrade steps of CHANGELOG.md while all clients pay."""

import signal
import socket
from pathlib import Path

from .checks import compare_values
from .clients import AMOUNT_RANGE, Wallet, draw_payment
from .devnet import (
    CHAINS,
    GATEWAY_COUNT,
    NETWORK_DIRECTORY,
    Devnet,
    list_nodes,
    map_concurrently,
)
from .recorder import Json, format_amount
from .scenario import LOAD_EPOCH_COUNT, Scenario

BACKUP_DIRECTORY = f"{NETWORK_DIRECTORY}/backup"
# The load should outlast the restarts of all nodes and gateways.
UPGRADE_LOAD_EPOCH_COUNT = 150
# The changelog has the gateways of this many operators upgraded together.
FIRST_OPERATOR_COUNT = 4


def read_stored_state(wallet: Wallet) -> Json:
    """Returns the balances and the history that `wallet` prints without a gateway."""
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        options = ["--gateway", f"http://127.0.0.1:{closed_socket.getsockname()[1]}"]
        reply = wallet.run_action("balance", *options).reply
        reply = reply | wallet.run_action("history", *options).reply
    return {key: reply[key] for key in ("private", "clear", "pending", "payments") if key in reply}


class UpgradeScenario(Scenario):
    def __init__(self, devnet: Devnet, seed: int, old_executable: Path) -> None:
        super().__init__(devnet, seed)
        self.old_executable, self.new_executable = old_executable, self.recorder.executable
        self.upgrade_cases: list[str | None] = []
        devnet.executable = old_executable
        for wallet in self._list_directories():
            wallet.executable = old_executable

    def run_phases(self) -> None:
        self._open_accounts()
        self._add_copies()
        with self._run_traffic(UPGRADE_LOAD_EPOCH_COUNT):
            self._start_phase("the old release")
            self._pay_invoice()
            self.devnet.inspect_network(f"backup --to {BACKUP_DIRECTORY}").require_reply()
            self._upgrade_nodes()
            self._upgrade_gateways()
            self._wait_for_load()
        self._check_servers()
        self._upgrade_backup()
        self._interrupt_payments()
        self._start_phase("the wallets are upgraded, with their servers stopped")
        old_wallets = [row for row in self._list_directories() if row.executable is not None]
        map_concurrently(self._upgrade_wallet, old_wallets)
        with self._run_traffic(LOAD_EPOCH_COUNT):
            self._start_phase("the new release")
            with self._record_healthy_window("upgraded", 20):
                self._run_payroll_on_all_devices("january")
            self._run_shard_outage()
            self._wait_for_load()
        self._complete_payments()
        self._read_final_state()
        self._add_shard()

    def _list_directories(self) -> list[Wallet]:
        devices = [device for wallet in self.wallets for device in wallet.list_devices()]
        return [*devices, self.checkout.till, self.collector]

    def _expect_value(self, subject: str, actual: object, expected: object) -> None:
        self.upgrade_cases.append(compare_values(subject, actual, expected))

    def _restart_processes(self, names: list[str]) -> None:
        self.devnet.send_signal(names, signal.SIGTERM)
        self.devnet.restart_processes(names)
        self.devnet.wait_until_recovered()
        self.devnet.wait_until_ready(names)

    def _upgrade_nodes(self) -> None:
        """Follows the maintenance steps of docs/operations.md, in all committees at once.

        After 4 to 6 turns, every quorum has votes of both releases.
        """
        self._start_phase("the nodes are upgraded in turns")
        self.devnet.executable = self.new_executable
        with self._record_healthy_window("nodes_of_both_releases", 0):
            for names in zip(*map(list_nodes, CHAINS), strict=True):
                commands = [f"status --safe-to-stop {name}" for name in names]
                for call in map_concurrently(self.devnet.inspect_network, commands):
                    call.require_reply()
                self._restart_processes(list(names))

    def _upgrade_gateways(self) -> None:
        """Between releases, payments and scan wallets must continue."""
        self._start_phase("a new scan wallet pays through old gateways")
        self._upgrade_wallet(self.shop)
        self._settle_payment(self.shop, self.employer)
        self._start_phase("the gateways are upgraded, with the ingest processes first")
        for indexes in (range(FIRST_OPERATOR_COUNT), range(FIRST_OPERATOR_COUNT, GATEWAY_COUNT)):
            names = [
                name for index in indexes for name in self.devnet.list_operator_processes(index)
            ]
            if ingest_names := [name for name in names if "-ingest-" in name]:
                self._restart_processes(ingest_names)
            self._restart_processes([name for name in names if name not in ingest_names])
            self._settle_payment(self.employer, self.shop)
            self._settle_payment(self.light, self.shop)

    def _settle_payment(self, payer: Wallet, payee: Wallet) -> None:
        payment = draw_payment(self.generator, payer, payee)
        self.payments.append(payment)
        status = payment.send_once(timeout_epoch_count=30)
        self._expect_value(f"{payment.id} of {payer.name} between releases", status, "settled")

    def _check_servers(self) -> None:
        for name in self.devnet.list_processes():
            actual = self.devnet.get_running_executable(name)
            self._expect_value(f"{name} executable", actual, self.new_executable)
        self._run_audit()
        # The old release can verify every block until the new one writes a recovery record.
        self.audits.append(self.devnet.inspect_network("audit", self.old_executable))

    def _upgrade_backup(self) -> None:
        self._start_phase("the new release continues the backup")
        self.devnet.inspect_network(f"backup --to {BACKUP_DIRECTORY}").require_reply()
        index_path = self.recorder.directory / BACKUP_DIRECTORY / "snapshots.index"
        self._expect_value(f"{index_path} exists", index_path.exists(), True)
        call = self.recorder.run_command(["backup", "verify", "--from", BACKUP_DIRECTORY])
        self._expect_value("ok of backup verify", call.reply.get("ok"), True)

    def _interrupt_payments(self) -> None:
        """Leaves pending and saved payments and an unfinished payroll in the old wallets."""
        self._start_phase("commands of the old release are killed")
        self._write_payroll("january")
        self._run_payroll("january", kill_prefix="Submitted 1 ")
        for payer, kill_prefix in [
            (self.members[0], "Submitted"),
            (self.members[2], "Saved"),
            (self.light, "Submitted"),
        ]:
            payment = draw_payment(self.generator, payer, self.shop)
            self.payments.append(payment)
            payment.send_once(kill_prefix=kill_prefix)
            exit_status = payment.attempts[-1].call.exit_status
            self._expect_value(f"exit_status of {payment.id}", exit_status, -signal.SIGKILL)

    def _upgrade_wallet(self, wallet: Wallet) -> None:
        """The migration keeps the balances and the history, and the old release then refuses it."""
        expected = read_stored_state(wallet)
        wallet.executable = None
        self._expect_value(f"the old {wallet.name} lists payments", "payments" in expected, True)
        self._expect_value(f"{wallet.name} after its upgrade", read_stored_state(wallet), expected)
        old_reply = self.recorder.run_command(
            ["wallet", "--dir", wallet.name, "history"], executable=self.old_executable
        ).reply
        self._expect_value(
            f"reply keys of the old {wallet.name}", list(old_reply), ["error", "error_code"]
        )

    def _add_shard(self) -> None:
        """The collector has the network file of the old release, and pays the added shard."""
        self._start_phase("the upgraded network adds a shard")
        self.devnet.run_action("grow", "--shards", "3")
        member = Wallet(self.recorder, "added-member", 2, opening_balance=0)
        member.create_keys()
        amount = format_amount(self.generator.randrange(*AMOUNT_RANGE))
        arguments = ["--to", member.address, "--amount", amount, "--allow-delay"]
        status = self.collector.run_action("send", *arguments).require_reply()["status"]
        self._expect_value("payment to the added shard", status, "settled")
        balance = member.run_action("balance").require_reply()["private"]
        self._expect_value("balance on the added shard", balance, amount)
        audit = self.devnet.inspect_network("audit").require_reply()
        self._expect_value("audited chain_count", len(audit["chains"]), 5)
