"""Follows the coordinated restart of CHANGELOG.md, with transfers in flight at each stage."""

import signal
import subprocess
from pathlib import Path

from .checks import compare_values
from .clients import OPENING_BALANCE, Wallet, draw_payment
from .devnet import Devnet, list_nodes, map_concurrently
from .recorder import Json, format_amount
from .scenario import LOAD_EPOCH_COUNT, OUTAGE_MARGIN_EPOCH_COUNT, Scenario

ANCHOR_WINDOW_EPOCH_COUNT = 120
OLD_TRAFFIC_EPOCH_COUNT = 15
# The treasury holds 10 opening balances, and also pays fees.
LIGHT_FUNDING = OPENING_BALANCE * 9 // 10
# Releases before 0.4.0 do not print them.
ADDED_ENTRY_KEYS = ("final", "receipt", "return_of", "employee_name", "employee_number")


def read_stored_state(wallet: Wallet) -> Json:
    """Returns the balances and the history that `wallet` prints while all gateways are down."""
    reply = wallet.run_action("balance").reply | wallet.fetch_history().reply
    for entry in reply.get("payments", []):
        for key in ADDED_ENTRY_KEYS:
            entry.pop(key, None)
    return {key: reply[key] for key in ("private", "clear", "pending", "payments") if key in reply}


class UpgradeScenario(Scenario):
    def __init__(self, devnet: Devnet, seed: int, old_executable: Path) -> None:
        super().__init__(devnet, seed)
        self.old_executable, self.new_executable = old_executable, self.recorder.executable
        version = subprocess.check_output([old_executable, "--version"], text=True).split()[-1]
        # Its light wallets become scan wallets.
        self._is_first_release = version == "0.1.0"
        if self._is_first_release:
            self.first_release_directory = old_executable.parent
        self.upgrade_cases: list[str | None] = []
        self._old_light_wallets = [
            Wallet(self.recorder, f"old-light-{shard}", shard, is_light=True) for shard in range(2)
        ]
        # `light` is created after the upgrade.
        for wallets in (self.members, self.wallets):
            wallets.remove(self.light)
            wallets.extend(self._old_light_wallets)
        self.employer.opening_balance += LIGHT_FUNDING
        devnet.executable = old_executable
        for wallet in [*self.wallets, self.collector]:
            wallet.executable = old_executable
            wallet.is_shard_required = self._is_first_release
            wallet.has_lookups = not self._is_first_release

    def run_phases(self) -> None:
        self._open_accounts()
        with self._run_traffic(OLD_TRAFFIC_EPOCH_COUNT, has_till=False):
            self._start_phase("the old release")
            self._pay_invoice()
            self.recorder.sleep_epochs(OLD_TRAFFIC_EPOCH_COUNT)
            self._wait_for_load()
            self._stop_old_network()
        self._start_phase("the wallets are converted")
        map_concurrently(self._upgrade_wallet, [*self.wallets, self.collector])
        self._start_new_network()
        self._open_light_account()
        self._add_copies()
        with self._run_traffic(LOAD_EPOCH_COUNT, has_till=True):
            self._start_phase("the new release, until the old transactions have expired")
            with self._record_healthy_window("upgraded", ANCHOR_WINDOW_EPOCH_COUNT):
                self._wait_for_load()
            self._run_shard_outage()
        self._complete_payments()
        self._read_final_state()
        self._add_shard()

    def _stop_processes(self, names: list[str]) -> None:
        self.devnet.send_signal(names, signal.SIGTERM)
        self.devnet.wait_until_stopped(names)

    def _stop_old_network(self) -> None:
        """Three chains stop early, so that the wait of step 2 cannot settle every transfer."""
        self._start_phase("the root stops: transfers are saved, but not sealed")
        self._stop_processes(list_nodes("root"))
        self._stop_event.set()
        self._leave_payment(self.members[0], self.shop, "saved")
        # Without the root, a light wallet of 0.1.0 cannot see that its transaction is saved.
        payment = draw_payment(self.generator, self._old_light_wallets[0], self.shop)
        self.payments.append(payment)
        payment.send_once("--allow-delay", "--wait", "saved")
        self._start_phase("the zone stops: transfers are saved, but not reported")
        self._stop_processes(list_nodes("zone-0"))
        self._leave_payment(self.members[2], self.shop, "saved")
        self._write_payroll("january")
        self._run_payroll("january", "--allow-delay", "--wait", "saved").require_reply()
        self._start_phase("shard-1 stops: transactions are built, but not saved")
        self._stop_processes(list_nodes("shard-1"))
        self._leave_payment(self.shop, self.members[0], "pending")
        self._start_phase("step 2: the gateways stop, and then the last nodes")
        self._stop_processes(self.devnet.list_gateways())
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)
        self._stop_processes(list_nodes("shard-0"))

    def _leave_payment(self, payer: Wallet, payee: Wallet, expected_status: str) -> None:
        payment = draw_payment(self.generator, payer, payee)
        payment.is_refund_final = expected_status == "saved"
        self.payments.append(payment)
        status = payment.send_once("--allow-delay", "--wait", "saved")
        self.upgrade_cases.append(
            compare_values(f"{payment.id} at the restart", status, expected_status)
        )

    def _upgrade_wallet(self, wallet: Wallet) -> None:
        """The conversion keeps the balances and the history, and the earlier release refuses it."""
        expected = read_stored_state(wallet)
        wallet.executable, wallet.has_lookups = self.new_executable, True
        wallet.is_light &= not self._is_first_release
        actual = read_stored_state(wallet)
        old_reply = self.recorder.run_command(
            ["wallet", "--dir", wallet.name, "balance"], executable=self.old_executable
        ).reply
        error_keys = ["error"] if self._is_first_release else ["error", "error_code"]
        self.upgrade_cases.extend(
            [
                None if expected else f"the old {wallet.name} printed no state",
                compare_values(f"{wallet.name} after its conversion", actual, expected),
                compare_values(f"reply keys of the old {wallet.name}", list(old_reply), error_keys),
            ]
        )

    def _start_new_network(self) -> None:
        self._start_phase("steps 4 to 6: the new release starts, with operators")
        self.devnet.executable = self.new_executable
        self.devnet.run_action("up")
        self.devnet.wait_until_recovered()
        self._run_audit()
        for name in self.devnet.list_processes():
            actual = self.devnet.get_running_executable(name)
            self.upgrade_cases.append(
                compare_values(f"{name} executable", actual, self.new_executable)
            )
        call = self.devnet.inspect_network("audit", self.old_executable)
        self.upgrade_cases.append(
            compare_values("exit_status of the old audit", call.exit_status, 1)
        )

    def _open_light_account(self) -> None:
        """The employer funds it, because the treasury's fee would be missing from `conservation`."""
        self.light.opening_balance = 0
        self.light.create_keys()
        payment = draw_payment(self.generator, self.employer, self.light)
        payment.amount += LIGHT_FUNDING
        self.payments.append(payment)
        payment.send_once("--allow-delay")
        self.members.append(self.light)
        self.wallets.append(self.light)

    def _add_shard(self) -> None:
        """The collector has the network file of the old release, and pays the added shard."""
        self._start_phase("the upgraded network adds a shard")
        self.devnet.run_action("grow", "--shards", "3")
        member = Wallet(self.recorder, "added-member", 2, opening_balance=0)
        member.create_keys()
        amount = format_amount(LIGHT_FUNDING)
        arguments = ["--to", member.address, "--amount", amount, "--allow-delay"]
        status = self.collector.run_action("send", *arguments).require_reply()["status"]
        balance = member.run_action("balance").require_reply()["private"]
        audit = self.devnet.inspect_network("audit").require_reply()
        self.upgrade_cases.extend(
            [
                compare_values("payment to the added shard", status, "settled"),
                compare_values("balance on the added shard", balance, amount),
                compare_values("audited chain_count", len(audit["chains"]), 5),
            ]
        )
