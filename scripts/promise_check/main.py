"""The command line and the report."""

import argparse
import json
import math
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from .checks import CHECKS, check_load, list_all_payments, measure_settlement, summarize_outcomes
from .devnet import BENCH_NAME, Devnet
from .outcomes import (
    check_cancellations,
    check_invoice_outcomes,
    check_payment_outcomes,
    check_payroll_outcomes,
)
from .privacy import check_privacy
from .recorder import Json, Recorder, ScenarioError
from .scenario import Scenario
from .upgrade import UpgradeScenario

MAX_REPORTED_VIOLATION_COUNT = 10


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
    arguments = parser.parse_args()
    for path in filter(None, [arguments.shardnote, arguments.upgrade_from]):
        if not path.is_file():
            parser.error(f"{path} is not a file")
        if arguments.load_rate and not path.with_name(BENCH_NAME).is_file():
            parser.error(f"{BENCH_NAME} is not beside {path}; build it, or pass --load-rate 0")
    return arguments


def evaluate_promises(scenario: Scenario) -> Json:
    promises = {}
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
    if isinstance(scenario, UpgradeScenario):
        checks["upgrade"] = lambda _: iter(scenario.upgrade_cases)
    for name, check in checks.items():
        cases = list(check(scenario))
        violations = [case for case in cases if case] if cases else ["no case was checked"]
        promises[name] = {
            "case_count": len(cases),
            "violation_count": len(violations),
            "violations": violations[:MAX_REPORTED_VIOLATION_COUNT],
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
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    start_time = time.time()
    directory = Path(tempfile.mkdtemp(prefix="check-promises-"))
    print(f"Recording in {directory}", file=sys.stderr)
    recorder = Recorder(arguments.shardnote.resolve(), directory, arguments.epoch_ms / 1000)
    devnet = Devnet(recorder, arguments.load_rate)
    scenario = (
        UpgradeScenario(devnet, arguments.seed, arguments.upgrade_from.resolve())
        if arguments.upgrade_from
        else Scenario(devnet, arguments.seed)
    )
    report: Json = {key: getattr(arguments, key) for key in ("seed", "epoch_ms", "load_rate")}
    try:
        try:
            devnet.start_network(arguments.epoch_ms)
            scenario.run_phases()
        finally:
            devnet.try_action("down")
        report |= evaluate_promises(scenario)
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
