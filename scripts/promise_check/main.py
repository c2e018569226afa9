"""The command line and the report."""

import argparse
import json
import math
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from .approvals import ApprovalWorkload
from .checks import CHECKS, check_load, list_all_payments, measure_settlement, summarize_outcomes
from .claims import ClaimWorkload
from .commands import CommandWorkload
from .devnet import BENCH_NAME, Devnet
from .falsifications import list_falsifications
from .faults import FaultScenario
from .memory import MIB, TABLE_CACHE_MIB
from .outcomes import (
    check_cancellations,
    check_invoice_outcomes,
    check_payment_outcomes,
    check_payroll_outcomes,
)
from .privacy import check_privacy
from .recorder import Cases, Json, Recorder, ScenarioError
from .refunds import RefundWorkload
from .restores import RestoreSequence
from .scenario import Scenario
from .soak import MIN_SOAK_EPOCH_COUNT, Soak
from .upgrade import UpgradeScenario
from .web import WebWorkload
from .workload import Workload

MAX_REPORTED_VIOLATION_COUNT = 10
WORKLOADS: dict[str, Callable[[Recorder, int], Workload]] = {
    CommandWorkload.name: CommandWorkload,
    RefundWorkload.name: RefundWorkload,
    ClaimWorkload.name: ClaimWorkload,
    ApprovalWorkload.name: ApprovalWorkload,
    WebWorkload.name: WebWorkload,
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description="Check the promises to users under faults.")
    parser.add_argument("--shardnote", type=Path, default=Path("target/release/shardnote"))
    parser.add_argument("--seed", type=int, default=1, help="selects the payments and the nodes")
    parser.add_argument("--epoch-ms", type=int, default=1000)
    parser.add_argument(
        "--load-rate",
        type=int,
        default=200,
        help="background transfers per second, from the shardnote-bench beside --shardnote; 0 for none",
    )
    parser.add_argument(
        "--upgrade-from",
        type=Path,
        help="the shardnote of an earlier release, which starts the network and is then replaced",
    )
    parser.add_argument(
        "--separate-roles",
        action="store_true",
        help="run each gateway as a serving, a sync and two ingest processes",
    )
    parser.add_argument(
        "--base-port", type=int, help="the first port of the devnet; needs --load-rate 0"
    )
    parser.add_argument(
        "--soak-epochs",
        type=int,
        help="inject no fault, and check for this long that every process's memory levels off below its bound",
    )
    parser.add_argument(
        "--restore-events",
        type=int,
        help="draw this many backups, damages, key changes, growths and restores; needs --load-rate 0",
    )
    parser.add_argument(
        "--workloads",
        nargs="*",
        choices=list(WORKLOADS),
        default=[name for name in WORKLOADS if name != WebWorkload.name],
        help="the features whose clients run beside the payments; by default all but web",
    )
    arguments = parser.parse_args()
    if arguments.base_port and arguments.load_rate:
        parser.error(f"--base-port needs --load-rate 0, but load_rate={arguments.load_rate}")
    if arguments.restore_events and (arguments.load_rate or arguments.separate_roles):
        parser.error("--restore-events needs --load-rate 0, and excludes --separate-roles")
    if WebWorkload.name in arguments.workloads and arguments.load_rate:
        parser.error("the web wallet refuses a benchmark network; pass --load-rate 0")
    if arguments.soak_epochs and arguments.soak_epochs < MIN_SOAK_EPOCH_COUNT:
        parser.error(f"soak_epochs={arguments.soak_epochs} is less than {MIN_SOAK_EPOCH_COUNT}")
    if arguments.soak_epochs and not arguments.load_rate:
        parser.error("--soak-epochs needs a --load-rate above 0")
    for path in filter(None, [arguments.shardnote, arguments.upgrade_from]):
        if not path.is_file():
            parser.error(f"{path} is not a file")
        if arguments.load_rate and not path.with_name(BENCH_NAME).is_file():
            parser.error(f"{BENCH_NAME} is not beside {path}; build it, or pass --load-rate 0")
    return arguments


def list_checks(scenario: Scenario) -> dict[str, Callable[[], Cases]]:
    checks = {
        **CHECKS,
        "payment_outcomes": check_payment_outcomes,
        "payroll_outcomes": check_payroll_outcomes,
        "invoice_outcomes": check_invoice_outcomes,
        "cancellations": check_cancellations,
        "privacy": check_privacy,
    }
    if scenario.devnet.load_rate:
        checks["background_load"] = check_load
    bound_checks: dict[str, Callable[[], Cases]] = {
        name: partial(check, scenario) for name, check in checks.items()
    }
    if isinstance(scenario, UpgradeScenario):
        bound_checks["upgrade"] = lambda: iter(scenario.upgrade_cases)
    if isinstance(scenario, FaultScenario):
        bound_checks |= {name: row.check_record for name, row in scenario.expectations.items()}
    return bound_checks | {row.name: row.check_record for row in scenario.workloads}


def evaluate_promise(scenario: Scenario, name: str, check: Callable[[], Cases]) -> Json:
    """A check that passes must then report each falsification of the record."""
    cases = list(check())
    violations = [case for case in cases if case] if cases else ["no case was checked"]
    falsifications = []
    if not violations and isinstance(scenario, FaultScenario):
        falsifications = list_falsifications(scenario, name)
    for index, falsification in enumerate(falsifications):
        with falsification:
            if not any(check()):
                violations.append(f"the check misses its falsification with index={index}")
    return {
        "case_count": len(cases),
        "falsification_count": len(falsifications),
        "violation_count": len(violations),
        "violations": violations[:MAX_REPORTED_VIOLATION_COUNT],
    }


def evaluate_promises(scenario: Scenario) -> Json:
    promises = {
        name: evaluate_promise(scenario, name, check)
        for name, check in list_checks(scenario).items()
    }
    settlement = {}
    for name, latencies in measure_settlement(scenario).items():
        maximum = max((latency for _, latency in latencies), default=math.inf)
        settlement[name] = {
            "count": len(latencies),
            "max_epochs": round(maximum, 2) if math.isfinite(maximum) else None,
        }
    return {
        "ok": not any(promise["violations"] for promise in promises.values()),
        "promises": promises,
        "payment_count": len(list_all_payments(scenario)),
        "send_outcomes": summarize_outcomes(scenario),
        "settlement": settlement,
        "load_outcomes": [call.reply.get("outcomes") for call in scenario.load_calls],
    }


def run_check() -> int:
    """Prints one JSON object, and returns the exit status. A failed run keeps its directory."""
    arguments = parse_arguments()
    start_time = time.time()
    directory = Path(tempfile.mkdtemp(prefix="check-promises-"))
    print(f"Recording in {directory}", file=sys.stderr)
    recorder = Recorder(arguments.shardnote.resolve(), directory, arguments.epoch_ms / 1000)

    def interrupt_run(*_: object) -> None:
        """The clients' threads end only with their commands, and the load can last an hour."""
        recorder.kill_commands()
        raise KeyboardInterrupt

    signal.signal(signal.SIGTERM, interrupt_run)
    devnet = Devnet(recorder, arguments.load_rate, arguments.separate_roles)
    scenario: Scenario | Soak | RestoreSequence
    if arguments.soak_epochs:
        scenario = Soak(devnet, arguments.seed, arguments.soak_epochs)
    elif arguments.restore_events:
        scenario = RestoreSequence(devnet, arguments.seed, arguments.restore_events)
    elif arguments.upgrade_from:
        scenario = UpgradeScenario(devnet, arguments.seed, arguments.upgrade_from.resolve())
    else:
        workloads = [WORKLOADS[name](recorder, arguments.seed) for name in arguments.workloads]
        scenario = FaultScenario(devnet, arguments.seed, workloads)
    report: Json = {
        key: getattr(arguments, key) for key in ("seed", "epoch_ms", "load_rate", "separate_roles")
    }
    try:
        try:
            cache_bytes = TABLE_CACHE_MIB * MIB if arguments.soak_epochs else None
            devnet.start_network(arguments.epoch_ms, arguments.base_port, cache_bytes)
            scenario.run_phases()
        finally:
            devnet.try_action("down")
        report |= (
            evaluate_promises(scenario)
            if isinstance(scenario, Scenario)
            else scenario.build_report()
        )
    except ScenarioError as error:
        report |= {"ok": False, "error": str(error)}
    report |= {
        "command_count": len(recorder.calls),
        "fault_count": devnet.fault_count,
        "seconds": round(time.time() - start_time),
    }
    if report["ok"]:
        shutil.rmtree(directory)
    else:
        report["directory"] = str(directory)
    print(json.dumps(report))
    return 0 if report["ok"] else 1
