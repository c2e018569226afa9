"""The interface of a feature's clients, which have their own wallets and run through all faults."""

import random
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable

from .clients import AMOUNT_RANGE, OPENING_BALANCE, Payment, Snapshot, Wallet, take_snapshot
from .devnet import RECOVERY_EPOCH_COUNT, map_concurrently
from .recorder import Call, Cases, Falsification, Recorder, parse_amount

ROUND_INTERVAL_EPOCH_COUNT = 8
MAX_ROUND_COUNT = 24
WORKLOAD_BALANCE = OPENING_BALANCE // 5


class Workload(ABC):
    """`wallets` pay only each other, so whatever they lose together is fees."""

    name: str

    def __init__(self, recorder: Recorder, seed: int) -> None:
        self.recorder = recorder
        self.generator = random.Random(f"{self.name}-{seed}")
        self.wallets: list[Wallet] = []
        # Their amounts, memos and ids must stay private.
        self.payments: list[Payment] = []
        self.snapshots: dict[Wallet, Snapshot] = {}
        self._round_count = 0

    @abstractmethod
    def prepare_clients(self) -> None:
        """Runs once the wallets are funded, before any fault."""

    @abstractmethod
    def run_round(self, round_index: int) -> None:
        """Runs during faults, so any command may fail."""

    @abstractmethod
    def complete_rounds(self) -> None:
        """Runs after the last fault, and repeats what has not ended."""

    @abstractmethod
    def check_record(self) -> Cases: ...

    @abstractmethod
    def list_falsifications(self) -> list[Falsification]:
        """Returns changes of the record, each of which `check_record` must report."""

    def add_wallet(self, role: str, shard: int, is_funded: bool, is_light: bool = False) -> Wallet:
        name = f"{self.name}-{role}"
        wallet = Wallet(self.recorder, name, shard, is_light, WORKLOAD_BALANCE * is_funded)
        self.wallets.append(wallet)
        return wallet

    def draw_amount(self) -> int:
        return self.generator.randrange(AMOUNT_RANGE[0], 2 * AMOUNT_RANGE[0])

    def run_rounds(self, stop_event: threading.Event) -> None:
        while self._round_count < MAX_ROUND_COUNT and not stop_event.is_set():
            self.run_round(self._round_count)
            self._round_count += 1
            stop_event.wait(ROUND_INTERVAL_EPOCH_COUNT * self.recorder.epoch_seconds)

    def read_final_state(self) -> None:
        self.complete_rounds()
        # A light wallet sees a payment once its shard has minted the epoch.
        self.recorder.sleep_epochs(3)
        snapshots = map_concurrently(take_snapshot, self.wallets)
        self.snapshots = dict(zip(self.wallets, snapshots, strict=True))

    def repeat_until(self, run_call: Callable[[], Call], is_done: Callable[[Call], bool]) -> Call:
        """Returns the first call that `is_done` accepts, or the last within the recovery time."""
        deadline = time.time() + RECOVERY_EPOCH_COUNT * self.recorder.epoch_seconds
        while not is_done(call := run_call()) and time.time() < deadline:
            self.recorder.sleep_epochs(1)
        return call

    def sum_fees(self) -> int:
        return sum(
            wallet.opening_balance - parse_amount(snapshot.balance["private"])
            for wallet, snapshot in self.snapshots.items()
        )
