"""The default run: every kind of fault in turn, while all clients pay."""

import shutil
import signal
from collections import defaultdict

from .clients import Payment, Wallet, draw_payment
from .devnet import (
    CHAINS,
    GATEWAY_COUNT,
    NETWORK_DIRECTORY,
    NETWORK_FILE,
    STALL_EPOCH_COUNT,
    Devnet,
    list_nodes,
    map_concurrently,
)
from .expectations import Expectations, TextWith
from .recorder import Call, ScenarioError
from .scenario import OUTAGE_MARGIN_EPOCH_COUNT, Scenario
from .workload import Workload

OLD_NETWORK_FILE = "old-network.toml"
# The load must outlast the outages, because its checker needs every chain at its end.
LOAD_EPOCH_COUNT = 150


class FaultScenario(Scenario):
    def __init__(self, devnet: Devnet, seed: int, workloads: list[Workload]) -> None:
        super().__init__(devnet, seed)
        self.workloads = workloads
        # Its network file never learns of the added shard, and has no proving keys beside it.
        self.resident = Wallet(self.recorder, "resident", 0, True, 0, network_file=OLD_NETWORK_FILE)
        self.newcomers = [
            Wallet(self.recorder, "newcomer-scan", 2, False, 0),
            Wallet(self.recorder, "newcomer-light", 2, True, 0),
        ]
        # The key is the name of the check.
        self.expectations: dict[str, Expectations] = defaultdict(Expectations)
        self._site_names: list[str] = []

    def run_phases(self) -> None:
        directory = self.recorder.directory
        shutil.copy(directory / NETWORK_FILE, directory / OLD_NETWORK_FILE)
        self.wallets.append(self.resident)
        self._open_accounts()
        self._add_copies()
        self._probe_healthy_network()
        map_concurrently(lambda workload: workload.prepare_clients(), self.workloads)
        with self._run_traffic(LOAD_EPOCH_COUNT):
            self._start_phase("healthy")
            with self._record_healthy_window("10_of_10", 15):
                self._pay_invoice()
            self._run_minority_failure()
            self._run_shard_outage()
            self._run_total_outage()
            self._wait_for_load()
        with self._run_traffic(LOAD_EPOCH_COUNT):
            self._run_site_loss()
            self._run_root_outage()
            self._run_rollback()
            if self.devnet.has_separate_roles:
                self._run_ingest_failure()
            # The generator's checker knows only the chains of the genesis.
            self._wait_for_load()
            self._run_growth()
            self._run_quorum_loss()
            self._run_operator_loss()
        self._complete_payments()
        self._start_phase("repeat the features' unfinished commands")
        map_concurrently(Workload.read_final_state, self.workloads)
        self._read_final_state()
        try:
            self._restore_network()
        except ScenarioError as error:
            # The record of all other checks is complete.
            call = Call("", ["restore"], 0, exit_status=1, reply={"error": str(error)})
            self.expectations["backup"].expect_success(call)

    def _add_payment(self, payer: Wallet, payee: Wallet, amount_factor: int = 1) -> Payment:
        payment = draw_payment(self.generator, payer, payee)
        # With a smaller factor in each step, a payee can pass on a part of what it has received.
        payment.amount = payment.amount % 2**26 + 2**28 * amount_factor
        self.payments.append(payment)
        return payment

    def _send_payment(self, payer: Wallet, payee: Wallet, amount_factor: int = 1) -> Call:
        payment = self._add_payment(payer, payee, amount_factor)
        payment.send_once(timeout_epoch_count=30)
        return payment.attempts[-1].call

    def _probe_healthy_network(self) -> None:
        expectations = self.expectations["monitoring"]
        for name in ("shard-0-0", self.devnet.list_gateways()[0]):
            for path in ("/health", "/serving", "/ready", "/metrics"):
                expectations.expect_success(self.devnet.probe_process(name, path))
        for option in ("--safe-to-stop", "--safe-to-wipe"):
            expectations.expect_success(self.devnet.inspect_network(f"status {option} shard-0-0"))

    def _run_site_loss(self) -> None:
        """A site has 3 seats of each committee and one operator. Its disks are saved meanwhile."""
        self._start_phase("a site is lost, and a fourth seat of the zone is slow")
        *site_seats, slow_seat = self.generator.sample(range(10), 4)
        self._site_names = [f"{chain}-{seat}" for chain in CHAINS for seat in site_seats]
        operator_index = self.generator.randrange(GATEWAY_COUNT)
        self._site_names += self.devnet.list_operator_processes(operator_index)
        with (
            self.devnet.throttle_processes([f"zone-0-{slow_seat}"]),
            self._record_healthy_window("lost_site_and_slow_host", 25),
        ):
            self.devnet.send_signal(self._site_names, signal.SIGKILL)
            self.devnet.save_disk_images(self._site_names)
        expectations = self.expectations["monitoring"]
        expectations.expect_success(
            self.devnet.inspect_network("status --nodes"), summary__level="warning"
        )
        for option in ("--safe-to-stop", "--safe-to-wipe"):
            call = self.devnet.inspect_network(f"status {option} shard-0-{slow_seat}")
            expectations.expect_failure(call)
        self.devnet.restart_processes(self._site_names)
        self.devnet.wait_until_recovered()

    def _run_root_outage(self) -> None:
        self._start_phase("the root is down")
        self.devnet.send_signal(list_nodes("root"), signal.SIGKILL)
        self.recorder.sleep_epochs(STALL_EPOCH_COUNT)
        self.expectations["monitoring"].expect_failure(self.devnet.inspect_network("status"))
        expectations = self.expectations["root_outage"]
        payment = self._add_payment(self.employer, self.shop)
        payment.is_refund_final = True
        payment.send_once()
        expectations.expect_failure(payment.attempts[-1].call, "chain_behind")
        payment.send_once("--allow-delay", "--wait", "saved")
        expectations.expect_success(payment.attempts[-1].call, status="saved")
        # The resident has no other money, so its payment spends the note of the first.
        for payer, payee, amount_factor in [
            (self.employer, self.resident, 24),
            (self.resident, self.employer, 1),
        ]:
            call = self._send_payment(payer, payee, amount_factor)
            expectations.expect_success(call, status="settled")
            memo = call.arguments[call.arguments.index("--memo") + 1]
            expectations.expect_success(payee.fetch_history(), payments=TextWith(memo))
        payment.fetch_outcome(self.employer.copies[0])
        expectations.expect_success(payment.lookups[-1], outcome="wait", final=False)
        self.devnet.restart_processes(list_nodes("root"))
        self.devnet.wait_until_recovered()

    def _run_rollback(self) -> None:
        """All of shard-0 restarts too, so that its restored nodes start without a running chain."""
        self._start_phase("the site's machines are restored from old snapshots")
        names = sorted({*self._site_names, *list_nodes("shard-0")})
        self.devnet.send_signal(names, signal.SIGKILL)
        self.devnet.restore_disk_images(self._site_names)
        self.devnet.restart_processes(names)
        self.devnet.wait_until_recovered()
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)
        # With 3 other nodes down, every block needs the votes of the restored ones.
        other_names = [
            name
            for chain in CHAINS
            for name in self.generator.sample(sorted({*list_nodes(chain)} - {*self._site_names}), 3)
        ]
        with self._record_healthy_window("7_of_10_with_restored_machines", 12):
            self.devnet.send_signal(other_names, signal.SIGKILL)
        self._start_phase("3 nodes of each committee return without their vote logs")
        self.devnet.delete_vote_logs(other_names)
        self.devnet.restart_processes(other_names)
        self.devnet.wait_until_recovered()

    def _run_ingest_failure(self) -> None:
        for copy_index in range(2):
            self._start_phase(f"ingest copy {copy_index} of every operator fails")
            suffix = f"-ingest-{copy_index}"
            names = [name for name in self.devnet.list_gateways() if name.endswith(suffix)]
            with self._record_healthy_window(f"without_ingest_copy_{copy_index}", 12):
                self.devnet.send_signal(names, signal.SIGKILL)
            self.devnet.restart_processes(names)
            self.devnet.wait_until_recovered()

    def _run_growth(self) -> None:
        self._start_phase("the network gains shard 2")
        with self._record_healthy_window("growing", 12):
            self.devnet.run_action("grow", "--shards", "3")
        self.devnet.wait_until_recovered()
        map_concurrently(Wallet.create_keys, self.newcomers)
        self.wallets += self.newcomers
        scan, light = self.newcomers
        with self._record_healthy_window("grown", 12):
            for route in [
                (self.resident, scan, 8),
                (scan, light, 4),
                (light, self.shop, 1),
                (scan, self.resident, 1),
            ]:
                call = self._send_payment(*route)
                self.expectations["growth"].expect_success(call, status="settled")

    def _run_quorum_loss(self) -> None:
        self._start_phase("4 nodes of shard-1 lose their vote logs; a record restarts the chain")
        expectations = self.expectations["quorum_loss"]
        self.shop.run_action("request", "--id", "stalled", "--amount", "1").require_reply()
        names = self.generator.sample(list_nodes("shard-1"), 10)
        self.devnet.send_signal(names[:4], signal.SIGKILL)
        self.devnet.delete_vote_logs(names[:4])
        payment = self._add_payment(self.shop, self.members[1])
        payment.send_once("--allow-delay", "--wait", "saved")
        expectations.expect_failure(payment.attempts[-1].call, status="pending", id=payment.id)
        self.recorder.sleep_epochs(STALL_EPOCH_COUNT)
        call = self.shop.run_action("requests", "--id", "stalled")
        expectations.expect_success(call, requests__0__outcome="wait", stale=True)
        monitoring = self.expectations["monitoring"]
        monitoring.expect_success(self.devnet.probe_process(names[4], "/health"))
        for path in ("/serving", "/ready"):
            call = self.devnet.probe_process(names[4], path)
            monitoring.expect_failure(call, status=503, body=TextWith("no_quorum"))
        monitoring.expect_failure(self.devnet.inspect_network("status"), summary__level="critical")
        self.devnet.restart_processes(names[:4])
        self.recorder.sleep_epochs(STALL_EPOCH_COUNT)
        expectations.expect_failure(self.devnet.inspect_network("status"))
        run_step = self.devnet.inspect_network
        expectations.expect_success(run_step("recovery propose --chain shard-1 proposal"))
        for name in names[3:]:
            if name == names[-1]:
                expectations.expect_failure(run_step("recovery apply proposal"))
            options = f"--key-file {self.devnet.get_key_file(name)} --accept-unknown lost-log"
            expectations.expect_success(run_step(f"recovery sign {options} proposal"))
        expectations.expect_success(run_step("recovery apply proposal"))
        self.devnet.wait_until_recovered()

    def _run_operator_loss(self) -> None:
        self._start_phase("only 1 operator is left")
        expectations = self.expectations["one_operator"]
        expectations.expect_success(self.resident.run_action("sync"))
        names = [
            name
            for operator_index in self.generator.sample(range(GATEWAY_COUNT), GATEWAY_COUNT - 1)
            for name in self.devnet.list_operator_processes(operator_index)
        ]
        self.devnet.send_signal(names, signal.SIGKILL)
        for payer in (self.resident, self.newcomers[0]):
            expectations.expect_success(self._send_payment(payer, self.shop), status="settled")
        call = self.resident.run_action("balance")
        expectations.expect_failure(call, stale=True, private=TextWith("."))
        self.devnet.restart_processes(names)
        self.devnet.wait_until_recovered()

    def _restore_network(self) -> None:
        """The collector has all money, and this phase's fee is outside the other checks."""
        self._start_phase("every disk is lost, and the network is restored from a backup")
        expectations = self.expectations["backup"]
        backup = f"{NETWORK_DIRECTORY}/backup"
        expectations.expect_success(self.devnet.inspect_network(f"backup --to {backup}"))
        call = self.recorder.run_command(["backup", "verify", "--from", backup])
        expectations.expect_success(call, ok=True)
        self.devnet.send_signal(self.devnet.list_processes(), signal.SIGKILL)
        self.devnet.replace_disks()
        expectations.expect_success(self.devnet.restore_network(backup, "proposals"))
        self.devnet.start_restored_gateways()
        collector = self.collector.restore_copy("restored")
        balance = self.closing_snapshots[self.collector.name].balance["private"]
        expectations.expect_success(collector.run_action("balance"), private=balance)
        call = collector.run_action("send", "--to", self.employer.address, "--all")
        expectations.expect_success(call, status="settled")
        supply = self.audits[0].reply.get("supply")
        expectations.expect_success(self.devnet.inspect_network("audit"), ok=True, supply=supply)
