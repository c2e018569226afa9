"""The traffic and the phases that every run shares. `checks` judges what they record."""

import random
import signal
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

from .clients import (
    AMOUNT_RANGE,
    NETWORK_ARGUMENTS,
    Payment,
    Snapshot,
    Wallet,
    draw_payment,
    take_snapshot,
)
from .devnet import (
    CHAINS,
    RECOVERY_EPOCH_COUNT,
    Devnet,
    list_nodes,
    map_concurrently,
)
from .recorder import Call, Json, ScenarioError, format_amount, parse_amount
from .sales import Checkout
from .workload import Workload

WAGE_COUNT = 20
# docs/faults.md: an outage includes the 3 epochs after it.
OUTAGE_MARGIN_EPOCH_COUNT = 3
REFUND_TIMEOUT_EPOCH_COUNT = 10
LOAD_SETUP_EPOCH_COUNT = 15
LOAD_EPOCH_COUNT = 110


class Scenario(ABC):
    def __init__(self, devnet: Devnet, seed: int) -> None:
        self.devnet, self.recorder, self.seed = devnet, devnet.recorder, seed
        self.generator = random.Random(seed)
        self.members = [Wallet(self.recorder, f"member-{index}", index % 2) for index in range(4)]
        self.light = Wallet(self.recorder, "light", 0, is_light=True)
        self.members.append(self.light)
        self.employer = Wallet(self.recorder, "employer", 0)
        self.shop = Wallet(self.recorder, "shop", 1)
        self.probe = Wallet(self.recorder, "probe", 1)
        self.wallets = [*self.members, self.employer, self.shop, self.probe]
        self.collector = Wallet(self.recorder, "collector", 1)
        self.unshielded_amount = self.generator.randrange(*AMOUNT_RANGE)

        self.payments: list[Payment] = []
        self.invoice_payment = draw_payment(self.generator, self.members[0], self.shop)
        self.payrolls: dict[str, list[Payment]] = {}
        self.payroll_totals: dict[str, str] = {}
        self.payroll_lookups: list[tuple[str, Call]] = []
        self.marked_wages: list[Payment] = []
        self.withdrawn_wages: list[Payment] = []
        # The runs of a payroll file from before its amendment.
        self.outdated_payroll_calls: list[Call] = []
        self.cancelled_payments: list[Payment] = []
        self.checkout = Checkout(self.shop, self.members[0])
        self.workloads: list[Workload] = []
        self._sale_generator = random.Random(f"sales-{seed}")
        # The intervals in which at least 7 nodes of each committee and 4 gateways are up.
        self.healthy_windows: dict[str, tuple[float, float]] = {}
        self.audits: list[Call] = []
        self.snapshots: dict[str, Snapshot] = {}
        self.restored_snapshots: list[tuple[str, Snapshot]] = []
        self.closing_snapshots: dict[str, Snapshot] = {}
        self.invoice_reply: Json = {}
        self.disclosures: list[tuple[Payment, Call]] = []
        self.restore_time = 0.0
        self.refund_snapshots: list[Snapshot] = []
        self.load_calls: list[Call] = []
        self._stop_event = threading.Event()
        self._load_end_event = threading.Event()

    @abstractmethod
    def run_phases(self) -> None: ...

    @contextmanager
    def _run_traffic(self, load_epoch_count: int) -> Iterator[None]:
        self.checkout.add_till()
        self._stop_event.clear()
        self._load_end_event.clear()
        with ThreadPoolExecutor(
            max_workers=len(self.members) + len(self.workloads) + 3
        ) as executor:
            clients = []
            if self.devnet.load_rate:
                delay_seconds = LOAD_SETUP_EPOCH_COUNT * self.recorder.epoch_seconds
                start_time = round(time.time() + delay_seconds)
                clients.append(executor.submit(self._run_load, start_time, load_epoch_count))
                time.sleep(delay_seconds)
            for member in self.members:
                clients.append(executor.submit(self._run_client, member, self._fork_generator()))
            clients.append(executor.submit(self._run_probe, self._fork_generator()))
            for workload in self.workloads:
                clients.append(executor.submit(workload.run_rounds, self._stop_event))
            clients.append(
                executor.submit(self.checkout.run_sales, self._sale_generator, self._stop_event)
            )
            try:
                yield
            finally:
                self._stop_event.set()
            for client in clients:
                client.result()

    def _fork_generator(self) -> random.Random:
        return random.Random(self.generator.getrandbits(64))

    def _start_phase(self, name: str) -> None:
        print(f"{time.strftime('%T')} {name}", file=sys.stderr)
        self.recorder.record_event({"phase": name})

    @contextmanager
    def _record_healthy_window(self, name: str, min_epoch_count: int) -> Iterator[None]:
        start_time = time.time()
        yield
        min_end_time = start_time + min_epoch_count * self.recorder.epoch_seconds
        time.sleep(max(0.0, min_end_time - time.time()))
        self.healthy_windows[name] = (start_time, time.time())

    def _run_audit(self) -> None:
        self.audits.append(self.devnet.inspect_network("audit"))

    def _open_accounts(self) -> None:
        self._start_phase("open accounts")
        self.devnet.wait_until_recovered()
        wallets = self.wallets + [row for workload in self.workloads for row in workload.wallets]
        map_concurrently(Wallet.create_keys, [*wallets, self.collector])
        map_concurrently(
            lambda wallet: self.devnet.run_action(
                "fund", "--to", wallet.address, "--amount", format_amount(wallet.opening_balance)
            ),
            [wallet for wallet in wallets if wallet.opening_balance],
        )
        self._run_audit()

    def _add_copies(self) -> None:
        for wallet in (self.employer, self.light):
            wallet.copies.append(wallet.restore_copy("copy"))

    def _run_load(self, start_time: int, epoch_count: int) -> None:
        try:
            self.load_calls.append(self.devnet.run_load(start_time, epoch_count))
        finally:
            self._load_end_event.set()

    def _wait_for_load(self) -> None:
        """The generator counts the replicas of each chain when it ends, so no chain may be down."""
        if self.devnet.load_rate:
            self._load_end_event.wait()

    def _run_probe(self, generator: random.Random) -> None:
        """Pays only across shards, so that every healthy window has settlement times."""
        while not self._stop_event.is_set():
            payment = draw_payment(generator, self.probe, self.employer)
            # The probe receives nothing, so its opening balance must cover the whole run.
            payment.amount = generator.randrange(AMOUNT_RANGE[0], 2 * AMOUNT_RANGE[0])
            self.payments.append(payment)
            if payment.send_once() is None:
                self.recorder.sleep_epochs(3)

    def _run_client(self, payer: Wallet, generator: random.Random) -> None:
        """Pays random members. Some commands are killed, duplicated or repeated, on any device."""
        payees = [member for member in self.members if member is not payer]
        while not self._stop_event.is_set():
            payment = draw_payment(generator, payer, generator.choice(payees))
            self.payments.append(payment)
            arguments = generator.choice([[], [], ["--allow-delay"], ["--wait", "saved"]])
            variant = generator.choice(["plain", "plain", "kill", "duplicate", "repeat"])
            devices = generator.sample(payer.list_devices(), len(payer.list_devices()))
            device, other_device = devices[0], devices[-1]
            if variant == "kill":
                kill_prefix = generator.choice(["Proving", "Submitted", "Saved"])
                payment.send_once(*arguments, device=other_device, kill_prefix=kill_prefix)
                payment.fetch_outcome(other_device)
            with ThreadPoolExecutor() as executor:
                sends = [
                    executor.submit(payment.send_once, *arguments, device=sender)
                    for sender in [device] + [other_device] * (variant == "duplicate")
                ]
            if None in [send.result() for send in sends]:
                self.recorder.sleep_epochs(3)
            if variant == "repeat":
                payment.fetch_outcome(other_device)
                payment.send_once(*arguments, device=other_device)

    def _pay_invoice(self) -> None:
        payment = self.invoice_payment
        payment.destination = self.shop.run_action(
            "request", "--id", "order", "--amount", format_amount(payment.amount)
        ).require_reply()["uri"]
        self.payments.append(payment)
        # Under any other id, at once or later, the wallet must refuse the invoice.
        rival = replace(payment, id=f"{payment.id}-2", attempts=[])
        statuses = map_concurrently(Payment.send_once, [payment, rival])
        if statuses[0] is None:
            payment.id = rival.id
        payment.payer.run_action("send", "--to", payment.destination)
        amount_text = format_amount(self.unshielded_amount)
        for _ in range(2):
            self.shop.run_action(
                "unshield", "--amount", amount_text, "--id", "cash"
            ).require_reply()

    def _draw_minorities(self) -> list[list[str]]:
        """Returns 3 disjoint lists, each with one node of every committee."""
        samples = [self.generator.sample(list_nodes(chain), 3) for chain in CHAINS]
        return [[sample[index] for sample in samples] for index in range(3)]

    def _run_minority_failure(self) -> None:
        self._start_phase("3 nodes of each committee fail; a payroll is killed")
        killed_names, paused_names, wiped_names = self._draw_minorities()
        with self._record_healthy_window("7_of_10", 20):
            self.devnet.send_signal(killed_names + wiped_names, signal.SIGKILL)
            self.devnet.send_signal(paused_names, signal.SIGSTOP)
            self._write_payroll("january")
            for device in self.employer.list_devices():
                self._run_payroll("january", wallet=device, kill_prefix="Submitted 1 ")
        self._start_phase("1 gateway fails; both copies continue the payroll")
        killed_gateway, paused_gateway = self.generator.sample(self.devnet.list_gateways(), 2)
        with self._record_healthy_window("7_of_10_without_a_gateway", 12):
            self.devnet.send_signal([killed_gateway], signal.SIGKILL)
            self._run_payroll_on_all_devices("january")
        self._start_phase("a second gateway fails; all processes return")
        self.devnet.send_signal([paused_gateway], signal.SIGSTOP)
        self.recorder.sleep_epochs(4)
        self.devnet.send_signal([*paused_names, paused_gateway], signal.SIGCONT)
        self.devnet.wipe_disks([*wiped_names, killed_gateway])
        self.devnet.restart_processes([*killed_names, *wiped_names, killed_gateway])
        self.devnet.wait_until_recovered()

    def _run_shard_outage(self) -> None:
        self._start_phase("shard-1 is down beyond refund_timeout")
        self.devnet.send_signal(list_nodes("shard-1"), signal.SIGKILL)
        # These are sent before, near and after refund_timeout, so some are minted.
        payments = []
        for index in range(5):
            payer = self.members[2] if index % 2 else self.light
            payment = draw_payment(self.generator, payer, self.shop)
            payment.is_refund_final = True
            payments.append(payment)
            self.payments.append(payment)
            start_time = time.time()
            device = self.generator.choice(payer.list_devices())
            payment.send_once("--allow-delay", "--wait", "saved", device=device)
            interval_seconds = REFUND_TIMEOUT_EPOCH_COUNT / 3 * self.recorder.epoch_seconds
            time.sleep(max(0.0, start_time + interval_seconds - time.time()))
        self._write_payroll("february")
        self._run_payroll_on_all_devices("february", "--allow-delay", "--wait", "saved")
        self.recorder.sleep_epochs(2)
        self.devnet.restart_processes(list_nodes("shard-1"))
        self.devnet.wait_until_recovered()
        self.refund_snapshots = map_concurrently(take_snapshot, self.employer.list_devices())
        unpaid_wages = self.refund_snapshots[0].balance["unpaid_wages"]
        for unpaid_wage in unpaid_wages[:1]:
            self._mark_wage(unpaid_wage)
        for unpaid_wage in unpaid_wages[1:2]:
            self._withdraw_wage(unpaid_wage)
        map_concurrently(self._cancel_refunded_payment, payments[-2:])

    def _find_wage(self, unpaid_wage: Json) -> Payment:
        amount = parse_amount(unpaid_wage["amount"])
        return next(wage for wage in self.payrolls[unpaid_wage["id"]] if wage.amount == amount)

    def _mark_wage(self, unpaid_wage: Json) -> None:
        self.employer.run_action(
            "mark-paid", "--id", unpaid_wage["id"], "--part", str(unpaid_wage["part_index"])
        ).require_reply()
        wage = self._find_wage(unpaid_wage)
        wage.is_refund_final = True
        self.marked_wages.append(wage)

    def _withdraw_wage(self, unpaid_wage: Json) -> None:
        """Amends the payroll with a file that lacks the wage, and then runs the outdated file."""
        payroll_id, wage = unpaid_wage["id"], self._find_wage(unpaid_wage)
        wage.is_refund_final = True
        self.withdrawn_wages.append(wage)
        lookup = self.employer.run_action("payment", "--id", payroll_id).require_reply()
        all_wages = self.payrolls[payroll_id]
        kept_wages = [row for row in all_wages if row is not wage]
        self._write_payroll_file(payroll_id, kept_wages)
        self._run_payroll(
            payroll_id, "--amend", str(lookup["revision"]), "--repay-refunded", "--allow-delay"
        ).require_reply()
        self._write_payroll_file(payroll_id, all_wages)
        self.outdated_payroll_calls += self._run_payroll_on_all_devices(
            payroll_id, "--repay-refunded", "--allow-delay"
        )
        self._write_payroll_file(payroll_id, kept_wages)

    def _cancel_refunded_payment(self, payment: Payment) -> None:
        """Cancels the id of `payment` if it is refunded, and then repeats it on every device."""
        payment.fetch_outcome(payment.payer)
        if payment.lookups[-1].reply.get("status") != "refunded":
            return
        payment.payer.run_action("cancel", "--id", payment.id).require_reply()
        self.cancelled_payments.append(payment)
        for device in payment.payer.list_devices():
            payment.send_once("--allow-delay", device=device)

    def _run_total_outage(self) -> None:
        self._start_phase("all processes are killed; 7 of each committee return")
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)
        payment = draw_payment(self.generator, self.shop, self.members[0])
        self.payments.append(payment)
        payment.send_once("--allow-delay", kill_prefix="Saved")
        names = self.devnet.list_processes()
        self.devnet.send_signal(names, signal.SIGKILL)
        map_concurrently(Wallet.fetch_history, self.wallets)
        lost_names = [name for minority in self._draw_minorities() for name in minority]
        # Without the gateways' archives, every saved block must come from the 7 other nodes.
        self.devnet.wipe_disks(lost_names + self.devnet.list_gateways())
        self.devnet.restart_processes([name for name in names if name not in lost_names])
        self.devnet.wait_until_recovered(lost_names)
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)
        with self._record_healthy_window("7_of_10_after_restart", 12):
            self.devnet.restart_processes(lost_names)
            self.devnet.wait_until_recovered()

    def _write_payroll(self, payroll_id: str) -> None:
        payees = [*self.members, self.shop]
        wages = [
            draw_payment(self.generator, self.employer, payees[index % len(payees)])
            for index in range(WAGE_COUNT)
        ]
        self.payrolls[payroll_id] = wages
        self._write_payroll_file(payroll_id, wages)

    def _write_payroll_file(self, payroll_id: str, wages: list[Payment]) -> None:
        rows = [f"{wage.destination},{format_amount(wage.amount)},{wage.memo}\n" for wage in wages]
        path = self.recorder.directory / f"{payroll_id}.csv"
        path.write_text("Address,Amount,Note\n" + "".join(rows))
        self.payroll_totals[payroll_id] = format_amount(sum(wage.amount for wage in wages))

    def _run_payroll(
        self,
        payroll_id: str,
        *arguments: str,
        wallet: Wallet | None = None,
        kill_prefix: str | None = None,
    ) -> Call:
        wallet = wallet or self.employer
        # Random wages can be outliers against the first payroll, which an older release may run.
        if payroll_id != next(iter(self.payrolls)):
            arguments += ("--total", self.payroll_totals[payroll_id])
        call = wallet.run_action(
            *("payroll", f"{payroll_id}.csv", "--id", payroll_id, "--memo-column", "Note"),
            *("--yes", *arguments),
            kill_prefix=kill_prefix,
        )
        wallet.fetch_history()
        self.payroll_lookups.append((payroll_id, wallet.run_action("payment", "--id", payroll_id)))
        return call

    def _run_payroll_on_all_devices(self, payroll_id: str, *arguments: str) -> list[Call]:
        return map_concurrently(
            lambda device: self._run_payroll(payroll_id, *arguments, wallet=device),
            self.employer.list_devices(),
        )

    def _complete_payments(self) -> None:
        self._start_phase("repeat every unsettled id")
        deadline = time.time() + RECOVERY_EPOCH_COUNT * self.recorder.epoch_seconds

        def complete_wallet(wallet: Wallet) -> None:
            while True:
                entries = wallet.fetch_history().require_reply()["payments"]
                unsettled_payments = [
                    payment
                    for payment in self.payments
                    if payment.payer is wallet
                    and not payment.is_refund_final
                    and "settled"
                    not in [
                        entry["status"] for entry in payment.select_entries(entries, "outgoing")
                    ]
                ]
                open_ids = [row["id"] for row in entries if row["status"] in ("pending", "saved")]
                if not unsettled_payments and not open_ids:
                    return
                if time.time() > deadline:
                    raise ScenarioError(
                        f"{wallet.name} has open_ids={open_ids} and {len(unsettled_payments)} "
                        f"unsettled payments after {RECOVERY_EPOCH_COUNT} healthy epochs"
                    )
                map_concurrently(lambda row: row.send_once("--wait", "saved"), unsettled_payments)
                self.recorder.sleep_epochs(1)

        with ThreadPoolExecutor() as executor:
            devices = [device for wallet in self.wallets for device in wallet.list_devices()]
            completion = executor.submit(map_concurrently, complete_wallet, devices)
            for payroll_id in self.payrolls:
                # The employer's other payments to its workers replace no wage.
                for call in self._run_payroll_on_all_devices(payroll_id, "--repay-refunded"):
                    call.require_reply()
            completion.result()
        # A light wallet sees a payment once its shard has minted the epoch.
        self.recorder.sleep_epochs(OUTAGE_MARGIN_EPOCH_COUNT)

    def _read_final_state(self) -> None:
        self._start_phase("restore every wallet, and repeat ids from the copies")
        names = [wallet.name for wallet in self.wallets]
        self.snapshots = dict(
            zip(names, map_concurrently(take_snapshot, self.wallets), strict=True)
        )
        self.restored_snapshots += [
            (wallet.name, take_snapshot(copy)) for wallet in self.wallets for copy in wallet.copies
        ]
        self.invoice_reply = self.shop.run_action("requests").require_reply()["requests"][0]
        self.checkout.read_final_outcomes()
        for payment in self.payments:
            if payment.is_refund_final or payment is self.invoice_payment:
                payment.fetch_outcome(payment.payer)
                call = payment.payer.run_action("disclose", "--id", payment.id)
                if call.exit_status == 0:
                    call = self.recorder.run_command(
                        ["verify-disclosure", *NETWORK_ARGUMENTS, call.reply["disclosure"]]
                    )
                self.disclosures.append((payment, call))

        self.restore_time = time.time()

        def restore_wallet(wallet: Wallet) -> None:
            copy = wallet.restore_copy("restored")
            if wallet is self.employer:
                for payroll_id in self.payrolls:
                    self._run_payroll(payroll_id, wallet=copy).require_reply()
            for payment in self.payments:
                if payment.payer is wallet and not payment.is_refund_final:
                    copy.run_action(
                        *("send", "--to", payment.destination, "--id", payment.id),
                        *("--amount", format_amount(payment.amount), "--memo", payment.memo),
                    ).require_reply()
                    break
            self.restored_snapshots.append((wallet.name, take_snapshot(copy)))
            if wallet.is_light:
                copy = wallet.restore_copy("restored-scan", "--scan")
                self.restored_snapshots.append((wallet.name, take_snapshot(copy)))

        map_concurrently(restore_wallet, self.wallets)

        self._start_phase("spend every balance, and audit")
        map_concurrently(
            lambda wallet: wallet.run_action(
                "send", "--to", self.collector.address, "--all", "--allow-delay"
            ).require_reply(),
            self.wallets,
        )
        wallets = [*self.wallets, self.collector]
        for wallet, snapshot in zip(wallets, map_concurrently(take_snapshot, wallets), strict=True):
            self.closing_snapshots[wallet.name] = snapshot
        self._run_audit()
        self.devnet.wait_until_recovered()
