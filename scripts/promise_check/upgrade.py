"""Follows the upgrade steps of CHANGELOG.md while the wallets of the earlier release pay."""

import signal
from pathlib import Path

from .checks import compare_values
from .clients import Wallet, draw_payment
from .devnet import GATEWAYS, NETWORK_FILE, Devnet, list_nodes, map_concurrently
from .scenario import OUTAGE_MARGIN_EPOCH_COUNT, Scenario, take_snapshot


class UpgradeScenario(Scenario):
    load_epoch_count = 150

    def __init__(self, devnet: Devnet, seed: int, old_executable: Path) -> None:
        super().__init__(devnet, seed)
        self.old_executable, self.new_executable = old_executable, self.recorder.executable
        self.upgrade_cases: list[str | None] = []
        second_light = Wallet(self.recorder, "light-1", 1, is_light=True)
        self.members.append(second_light)
        self.wallets.append(second_light)
        # These are upgraded with an unfinished payment, and the others when all have settled.
        self._interrupted_wallets = [self.members[1], self.members[2], second_light]
        devnet.executable = old_executable
        for wallet in self.wallets:
            wallet.executable = old_executable

    def _run_faults(self) -> None:
        self._start_phase("step 1: gateways")
        for name in GATEWAYS:
            self._replace_processes([name], self.new_executable)
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)

        self._start_phase("step 2: shards")
        with self._record_healthy_window("upgrade_of_shards", 20):
            for index, names in enumerate(
                zip(*map(list_nodes, ["shard-0", "shard-1"]), strict=True)
            ):
                self._replace_processes(list(names), self.new_executable)
                if index == 4:
                    self._downgrade_node(names[0])
                    self._replace_processes([names[0]], self.new_executable)
                    self._write_payroll("january")
                    self._run_payroll("january")
        self._start_phase("step 3: zones")
        with self._record_healthy_window("upgrade_of_zones", 15):
            for name in list_nodes("zone-0"):
                self._replace_processes([name], self.new_executable)
        self._start_phase("step 4: root")
        self._replace_processes(list_nodes("root"), self.new_executable)
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)
        with self._record_healthy_window("upgraded", 15):
            # The generator counts the replicas of each chain when it ends, so no shard may be down.
            if self.devnet.load_rate:
                has_load_ended = self._load_end_event.is_set()
                self.upgrade_cases.append(
                    "the load ended before step 4" if has_load_ended else None
                )
                self._load_end_event.wait()
        self._run_shard_outage()

    def _set_light_scale(self, scale: int) -> None:
        """A light wallet of 0.1.0 has no schedule, and adds query rounds by itself."""

    def _stop_processes(self, names: list[str]) -> None:
        self.devnet.send_signal(names, signal.SIGTERM)
        self.devnet.wait_until_stopped(names)

    def _start_processes(self, names: list[str], executable: Path) -> None:
        self.devnet.executable = executable
        self.devnet.restart_processes(names)
        self.devnet.wait_until_recovered()
        for name in names:
            actual = self.devnet.get_running_executable(name)
            self.upgrade_cases.append(compare_values(f"{name} executable", actual, executable))

    def _replace_processes(self, names: list[str], executable: Path) -> None:
        self._stop_processes(names)
        self._start_processes(names, executable)
        self.recorder.sleep_epochs(1)

    def _downgrade_node(self, name: str) -> None:
        """The earlier release refuses the converted store, and rejoins with an empty one."""
        self._stop_processes([name])
        self.devnet.executable = self.old_executable
        call = self.devnet.try_action("start-node", name)
        self.upgrade_cases.append(
            compare_values(f"exit_status of the old {name} on a new store", call.exit_status, 1)
        )
        self.devnet.wipe_disks([name])
        self._start_processes([name], self.old_executable)

    def _complete_payments(self) -> None:
        self._start_phase("upgrade wallets that have an unfinished payment")
        for wallet in self._interrupted_wallets:
            payment = draw_payment(self.generator, wallet, self.members[0])
            self.payments.append(payment)
            payment.send_once("--allow-delay", kill_prefix="Submitted")
            wallet.executable = self.new_executable
        super()._complete_payments()
        self._start_phase("upgrade the other wallets")
        old_wallets = [row for row in self.wallets if row.executable == self.old_executable]
        map_concurrently(self._upgrade_wallet, old_wallets)
        call = self.recorder.run_command(
            ["audit", "--network", NETWORK_FILE], executable=self.old_executable
        )
        self.upgrade_cases.append(
            compare_values("exit_status of the old audit", call.exit_status, 1)
        )

    def _upgrade_wallet(self, wallet: Wallet) -> None:
        """The conversion keeps the balances and the history, and the earlier release refuses it."""
        expected = take_snapshot(wallet)
        wallet.executable = self.new_executable
        actual = take_snapshot(wallet)
        wallet.executable = self.old_executable
        exit_status = wallet.run_action("balance").exit_status
        wallet.executable = self.new_executable
        self.upgrade_cases += [
            compare_values(f"{wallet.name} history", actual.entries, expected.entries),
            compare_values(f"exit_status of the old {wallet.name}", exit_status, 1),
            *(
                compare_values(f"{wallet.name} {key}", actual.balance[key], expected.balance[key])
                for key in ("private", "clear", "pending")
            ),
        ]
