"""Disk faults, wrong clocks, slow links, one key on two machines and key changes, on a devnet of one shard."""

import contextlib
import random
import re
import shutil
import signal
import struct
import subprocess
import time
import tomllib
from pathlib import Path

from recorder import Command, Payments, list_nodes, run_part, wait_until

SHARD, payments = list_nodes("shard-0"), None


@contextlib.contextmanager
def stop_nodes(net, names):
    net.kill(names)
    try:
        yield
    finally:
        net.restart(names)


def invert_bytes(net, path, offset, size):
    net.record_fault(f"invert {size} bytes of {path.relative_to(net.directory)}")
    with path.open("r+b") as file:
        file.seek(offset)
        data = file.read(size)
        file.seek(offset), file.write(bytes(byte ^ 255 for byte in data))


def check_idle_node(net):
    read_ticks = lambda: [sum(map(int, Path(f"/proc/{net.servers[name].pid}/stat").read_text().split()[13:15])) for name in SHARD]  # noqa: E731
    before = read_ticks()
    time.sleep(8)
    net.expect_range("L50", "percent of a core for an idle node", (sum(read_ticks()) - sum(before)) / 80, 0, 6)
    read_mib = lambda key: sum(int(re.search(rf"{key}:\s+(\d+)", Path(f"/proc/{net.servers[name].pid}/status").read_text())[1]) for name in SHARD) / 10240  # noqa: E731
    net.expect_range("L50", f"private MiB of an idle node, which has {read_mib('VmRSS'):.0f} MiB with the program's shared pages", read_mib("RssAnon"), 0, 35)


def check_restarts(net):
    for signal_number in (signal.SIGKILL, signal.SIGTERM):
        payments.count += 1
        payments.payer.send(payments.payee, 1, "--wait saved --id", f"p{payments.count}").require()
        net.kill(list(net.ports), signal_number)
        net.wipe([name for name in net.ports if name.startswith("gateway")]), net.restart(list(net.ports))
        net.expect("L39 L40~ L9", f"a payment that was saved just before {signal_number.name} of every process is in a new restore", payments.payee.restore(signal_number.name).reply["private"], f"{payments.count}.00")
    payments.expect_payment("L39", "the network continues")


def check_vote_logs(net):
    net.kill(SHARD)
    for name in SHARD:
        for path in net.get_process_directory(name).glob("*.wal"):
            if page_count := len(path.read_bytes().rstrip(b"\0")) // 4096:
                invert_bytes(net, path, random.randrange(page_count) * 4096, 512)
    net.expect("L41", "all 10 nodes vote again with one damaged sector in each log file", net.restart(SHARD))
    payments.expect_payment("L41", "no payment is lost")
    net.kill(SHARD[:3]), net.wipe(SHARD[:3], logs=True)
    net.expect("L43 L90", "3 nodes with only their key and configuration become ready", net.restart(SHARD[:3]))
    with stop_nodes(net, SHARD[3:6]):
        payments.expect_payment("L43 L90", "they vote, because 3 others are down")
    net.kill(SHARD[:4]), net.wipe(SHARD[:1], logs=True), net.restart(SHARD[:1], waits=False)
    reply = payments.payer.send(payments.payee, 1, "--wait saved --allow-delay --timeout 8 --id", f"p{payments.count + 1}")
    net.expect("L43 L65", "a node without its log does not complete a quorum, and logs START-1", [reply["status"] in ("saved", "settled"), wait_until(lambda: "START-1: not voting" in net.read_log(SHARD[0])[-4000:], 35)], [False, True])
    net.restart(SHARD)
    payments.expect_payment("L65", "the chain continues when 7 intact logs return")
    names = SHARD[4:7]
    for name in names:
        with net.pause_servers([name]):
            shutil.copytree(net.get_data_directory(name), net.root_directory / f"image-{name}/data"), shutil.copytree(net.get_process_directory(name), net.root_directory / f"image-{name}/process")
    payments.expect_payment("L44", "a payment follows the machine images")
    net.kill(SHARD), net.wipe(names, logs=True), net.record_fault("restore the machine images of 3 nodes")
    for name in names:
        shutil.copytree(net.root_directory / f"image-{name}/data", net.get_data_directory(name)), shutil.copytree(net.root_directory / f"image-{name}/process", net.get_process_directory(name), dirs_exist_ok=True)
    with net.isolate(SHARD[7:]):
        net.restart(SHARD, waits=False), time.sleep(6)
    net.is_ready(SHARD)
    payments.expect_payment("L44", "3 restored images among 7 witnesses lose no payment")
    net.expect("L44 L73~", "no gateway reports a conflict", ["archive_conflict" in net.read_log(name) for name in net.list_names("gateway")], [False] * 2)


def check_damaged_disks(net):
    net.kill(SHARD)
    for name in SHARD:
        for path in net.get_data_directory(name).glob("store/keyspaces/*/tables/*"):
            invert_bytes(net, path, 40, 64)
    net.restart(SHARD)
    payments.expect_payment("L46", "after damage to the states of all 10 nodes, no payment is lost")
    net.expect("L46", "the nodes have noticed it", sum(bool(re.search("corrupt|damaged", net.read_log(name)[-8000:])) for name in SHARD), 10)
    names = [*SHARD[:3], "gateway-0"]
    net.kill(names, signal.SIGTERM)
    for name in names:
        for path in net.get_data_directory(name).glob("history/**/*.log"):
            if (size := len(path.read_bytes().rstrip(b"\0"))) > 4096:
                invert_bytes(net, path, size // 2, 64)
    net.restart(names)
    with stop_nodes(net, SHARD[3:6]):
        payments.expect_payment("L57", "3 nodes with a damaged history vote")
    net.restart(SHARD)
    option = f"--gateway http://127.0.0.1:{net.ports['gateway-0']}"
    net.expect("L110", "a gateway with damaged blocks serves a complete restore", payments.payee.restore("damaged", option).reply["private"], f"{payments.count}.00")
    for group in (SHARD[3:6], SHARD[6:9], SHARD[9:], SHARD[:3]):
        net.kill(group), net.wipe(group), net.restart(group)
    gateways = net.list_names("gateway")
    net.kill(gateways), net.wipe(gateways), net.restart(gateways)
    net.expect("L58 L57 L42", "after all 10 nodes and the gateways were wiped in turn, the audit has every block", [net.inspect("audit")["ok"], payments.payee.restore("wiped").reply["private"]], [True, f"{payments.count}.00"])


def check_full_disks(net):
    names = [*SHARD[:4], "gateway-1"]
    for name in names:
        net.kill([name], signal.SIGTERM)
        (path := net.get_data_directory(name)).rename(copy := path.with_name("copy"))
        path.mkdir(), subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", path], check=True)
        subprocess.run(["cp", "-aT", copy, path], check=True), shutil.rmtree(copy), net.restart([name])
    net.record_fault(f"fill the disks of {' '.join(names)}")
    fill_disks = lambda: [subprocess.run(f"cat /dev/zero >> {net.get_data_directory(name)}/filler", shell=True, stderr=subprocess.DEVNULL) for name in names]  # noqa: E731
    wait_until(lambda: fill_disks() and all("disk_full" in net.get_page(name, "/ready")[1] for name in names), 40)
    net.expect("L45 L110 L98", "each server reports disk_full, and keeps running", [[net.wait_for_problem(name, "disk_full", 1), net.servers[name].poll()] for name in names], [[True, None]] * 5)
    reply = payments.payer.send(payments.payee, 1, "--wait saved --allow-delay --timeout 6 --id", f"p{payments.count + 1}")
    net.expect("L45", "4 nodes with a full disk sign nothing", reply["status"] in ("saved", "settled"), False)
    [(net.get_data_directory(name) / "filler").unlink() for name in names]
    net.expect("L45 L110", "they resume without a restart", net.is_ready(names))
    payments.expect_payment("L45", "no payment is lost")


def check_configurations(net):
    with stop_nodes(net, ["shard-0-0", "root-0"]):
        text, store = (net.get_process_directory("shard-0-0") / "config.toml").read_text(), net.get_data_directory("root-0")
        read_files = lambda: {path: path.read_bytes() for path in store.glob("history/*")}  # noqa: E731
        before = read_files()
        run_node = lambda text: Command(net, "shard-0-0", ["node", "--config", net.write_file("net/processes/shard-0-0/other.toml", text)], timeout=20).wait()  # noqa: E731
        net.expect("L47 L60", "another chain's directory is refused, and its history unchanged", [run_node(text.replace("data/shard-0-0", "data/root-0")).status, read_files() == before], [1, True])
        reply = run_node("unknown_setting = 1\n" + text)
        net.expect("L47", "an unknown setting is an error", [reply.status, "unknown_setting" in reply.stderr], [1, True])
        reply = net("node --initialize --config", net.get_process_directory("shard-0-0") / "config.toml", timeout=30)
        net.expect("L90~", "--initialize declares nothing on a chain with blocks", reply["is_initialized"] is True, False)
    net.expect("L47", "both nodes start with their own configuration", net.is_ready(["shard-0-0", "root-0"]))


def check_duplicate_key(net):
    """A copy of a running machine starts at other ports, and both reach a part of the committee."""
    name, twin = "shard-0-2", "shard-0-twin"
    with net.pause_servers([name]):
        shutil.copytree(net.get_data_directory(name), net.get_data_directory(twin)), shutil.copytree(net.get_process_directory(name), net.get_process_directory(twin))
    path, port = net.get_process_directory(twin) / "config.toml", net.ports[name]
    path.write_text(path.read_text().replace(name, twin).replace(f":{port}", ":22300").replace(f":{port + 1}", ":22301"))
    path.with_name("log").write_text("")
    net.ports[twin], log_sizes = 22300, {node: len(net.read_log(node)) for node in SHARD}
    net.record_fault(f"start a copy of {name} with the same key")
    list_messages = lambda: [line for node in (name, twin) for line in net.read_log(node)[log_sizes.get(node, 0):].splitlines() if re.search("LOG-6|log is lost|log lacks", line)]  # noqa: E731
    with net.isolate([name], SHARD[4:]), net.isolate([twin], SHARD[:4]):
        net.start_server(twin)
        wait_until(lambda: list_messages() or net.get_page(twin, "/ready")[0] == 200, 60)
        is_voting = not list_messages()
        for _ in range(6):
            payments.expect_payment("L48", "payments settle while one key runs twice")
        if is_voting:
            net.expect("L48", "while both processes vote, the committee logs it", wait_until(lambda: "one key runs twice" in net.read_log(SHARD[0]), 20))
    # Equal votes show nothing, so each process may need the other's peers to see a vote that its log lacks.
    has_noticed = wait_until(list_messages, 40)
    has_stopped = wait_until(lambda: any("does not vote" in net.get_page(node, "/ready")[1] for node in (name, twin)), 5)
    net.write_event("note", text=[net.read_log(node)[log_sizes.get(node, 0):][-2500:] for node in (name, twin)], pages=[net.get_page(node, "/ready") for node in (name, twin)])
    net.expect("L48", "at the latest after the partition, one of the two sees the other's vote, logs it, and stops voting", [has_noticed, has_stopped], [True, True])
    net.kill([twin]), net.ports.pop(twin)
    net.expect("L48", "the original is ready after the copy has stopped, and the audit passes", [net.is_ready(SHARD), net.inspect("audit")["ok"]], [True, True])


def check_slow_links(net):
    net.record_fault("drop 3% of all packets")
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="table inet loss {\n chain drop_packets { type filter hook input priority 0; numgen random mod 100 < 3 drop\n }\n}\n")
    try:
        with stop_nodes(net, SHARD[:3]):
            payments.expect_payment("L33~", "a payment settles with 3 seats down and 3% packet loss")
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "loss"], check=True)
    net.is_ready(net.ports)


def check_clocks(net):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library := net.root_directory / "clock.so", Path(__file__).with_name("clock_offset.c"), "-ldl"], check=True)
    net.write_file("offset", bytes(8))

    def set_offset(seconds):
        net.record_fault(f"set the clock offset to {seconds} s")
        with (net.root_directory / "offset").open("r+b") as file:
            file.write(struct.pack("q", seconds))
    environment = {"LD_PRELOAD": str(library), "CLOCK_OFFSET_FILE": str(net.root_directory / "offset")}

    def restart_shard():
        net.kill(SHARD)
        for name in SHARD:
            (net.get_data_directory(name) / "clock").unlink(missing_ok=True), net.start_server(name, environment)
    restart_shard(), net.is_ready(SHARD), set_offset(3600), time.sleep(3)
    payments.expect_payment("L35", "a payment settles just after all clocks of the shard have stepped by an hour")
    net.expect_range("L35", "its block has the old time, in seconds from now", payments.payee.list_payments()[-1]["timestamp_ms"] / 1000 - time.time(), -30, 2)
    restart_shard(), time.sleep(6)
    net.expect_range("L35", "without `clock` the shard takes the stepped time", payments.payer("sync")["timestamp_ms"] / 1000 - time.time(), 3500, 3700)
    payments.expect_payment("L34 L24", "a payment of a shard that is an hour ahead is seen at once")
    set_offset(0), net.kill(SHARD), net.record_fault("reboot the shard with correct clocks")
    [(net.get_data_directory(name) / "clock").unlink(missing_ok=True) for name in SHARD]
    net.restart(SHARD)
    payments.expect_payment("L34", "the chain continues after the correction, with every payment")
    for seconds in (-86400, 86400):
        set_offset(seconds)
        payments.count += 1
        payments.payer.send(payments.payee, 1, "--wait saved --id", f"p{payments.count}").require()
        net.expect("L24 W14", f"a wallet whose clock is wrong by {seconds} s sees the payment that was just saved", payments.payee("balance", environment=environment).select("private stale"), [f"{payments.count}.00", False])


def check_key_changes(net):
    old_file = net.directory / "old-network.toml"
    shutil.copy(net.network_file, old_file), shutil.copy(net.network_file, changed_file := net.directory / "changed.toml")
    get_key = lambda name: net.read_manifest()[name]["member"]["public_key"]  # noqa: E731

    def point_node(name, network_file):
        path = net.get_process_directory(name) / "config.toml"
        path.write_text(re.sub(r"network_file = .*", f'network_file = "{network_file}"', path.read_text()))

    def restart_with(names, network_file, waits=True):
        net.kill(names), [point_node(name, network_file) for name in names], net.restart(names, waits)

    def propose_change(name, approval_count=7):
        net("genesis init-node --operator o --chain shard-0 --host 127.0.0.1 --dir", f"new-{name}").require()
        key = tomllib.loads(next((net.root_directory / f"new-{name}").glob("*.descriptor.toml")).read_text())["public_key"]
        net("committee propose --network", changed_file, "--old-key", get_key(name), "--new-key", key, f"{name}.toml").require()
        [approve_change(name, approver) for approver in SHARD[10 - approval_count:]]
        return net("committee apply --network", changed_file, f"{name}.toml")

    approve_change = lambda name, approver: net("committee approve --network", changed_file, "--key-file", net.get_process_directory(approver) / "node.key", f"{name}.toml").require()  # noqa: E731
    net.expect("L52", "6 approvals do not apply a change, and 7 do", [propose_change(SHARD[0], 6).status, approve_change(SHARD[0], SHARD[3]).status, net("committee apply --network", changed_file, f"{SHARD[0]}.toml").status], [1, 0, 0])
    restart_with(SHARD[7:], changed_file, False), time.sleep(3)
    payments.expect_payment("L54", "a change on 3 nodes halts nothing")
    restart_with(SHARD[7:], old_file)
    with stop_nodes(net, SHARD[1:4]):
        payments.expect_payment("L54 L52", "after the undo, the old key still completes a quorum")
    propose_change(SHARD[1]).require(), propose_change(SHARD[2]).require()
    restart_with(SHARD[3:], changed_file)
    payments.expect_payment("L55 L53", "after 3 changes, wallets and gateways with the old file pay")
    net.kill([SHARD[3]])
    reply = payments.payer.send(payments.payee, 1, "--wait saved --allow-delay --timeout 6 --id", f"p{payments.count + 1}")
    net.expect("L53", "6 nodes and the 3 old keys save nothing", reply["status"] in ("saved", "settled"), False)
    net.restart([SHARD[3]]), net.kill(SHARD[:3]), net.wipe(SHARD[:3], logs=True)
    for name in SHARD[:3]:
        shutil.copy(net.root_directory / f"new-{name}/node.key", net.get_process_directory(name))
    restart_with(SHARD[:3], changed_file)
    with stop_nodes(net, SHARD[3:6]):
        payments.expect_payment("L55 L53", "the 3 new keys complete a quorum")
    net.expect("L53 L103", "the audit passes with the old file, and the root has settled all", [net.inspect("audit")["ok"], net.inspect("status").status == 0], [True, True])


def run_nodes(net):
    global payments
    net.start_network("--shards", 1, "--gateways", 2)
    payments = Payments(net)
    for scenario in (check_idle_node, check_restarts, check_vote_logs, check_damaged_disks, check_configurations, check_slow_links, check_duplicate_key, check_full_disks, check_clocks, check_key_changes):
        net.run_scenarios(scenario), net.restart(list(net.ports))


run_part(run_nodes)
