"""Changed transactions, malformed requests, lying gateways and nodes, gateway limits, and a search for private values."""

import json
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

import grpc
from recorder import GATEWAYS, Command, Wallet, list_nodes, parse_cents, run_in_parallel, run_part, wait_until

PROXY_PORTS = [22100 + index for index in range(12)]
modes = {}


def wrap_payload(data):
    size, prefix = len(data), b"\n"
    while size > 127:
        prefix, size = prefix + bytes([size & 127 | 128]), size >> 7
    return prefix + bytes([size]) + data


def call_api(net, port, method, request=b"", **headers):
    """Returns the response, or the name of the error code and its message."""
    metadata, start = {"shardnote-network-id": net.network_id, "shardnote-protocol-version": "3"} | {name.replace("_", "-"): value for name, value in headers.items()}, time.time()
    with grpc.insecure_channel(f"127.0.0.1:{port}", [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]) as channel:
        try:
            result = "OK", channel.unary_unary(f"/shardnote.v1.{method}")(request, metadata=list(metadata.items()), timeout=20)
        except grpc.RpcError as error:
            result = error.code().name, error.details().encode()
    net.record_reply("operator", "grpc", [port, method, len(request), headers], start, result[0], repr(result[1][:300]), "")
    return result


def submit(net, name, *transactions):
    """Returns "Ok", or the text of the refusal."""
    code, reply = call_api(net, net.ports[name], "Gateway/Submit" if name.startswith("gateway") else "Node/Submit", wrap_payload(b"\1" + struct.pack("<I", len(transactions)) + b"".join(transactions)))
    return "Ok" if code == "OK" and reply.endswith(b"\1\0\0\0\1") else f"{code} {reply.decode(errors='ignore')}"


def set_mode(net, port, mode):
    modes[port] = mode
    net.write_file("modes.json", json.dumps(modes))
    if mode != "honest":
        net.record_fault(f"proxy mode {mode}")
    time.sleep(0.15)


def list_calls(net, port, start):
    time.sleep(0.3)
    return [call for call in map(json.loads, (net.root_directory / "calls.jsonl").read_text().split("\n")[:-1]) if call["port"] == port and call["time"] >= start]


def write_network_file(net, name, get_url):
    """Writes a network file in which `get_url` replaces each gateway's URL."""
    text = net.network_file.read_text()
    for index, gateway in enumerate(GATEWAYS):
        text = text.replace(f"http://127.0.0.1:{net.ports[gateway]}\"", get_url(index) + '"')
    (net.directory / name).write_text(text)
    return net.directory / name


def capture_transaction(net, wallet, *arguments):
    """Runs a payment through a proxy that withholds it, and returns the transaction."""
    start, port = time.time(), PROXY_PORTS[5]
    command = wallet.start(f"--gateway http://127.0.0.1:{port}", *arguments)
    wait_until(lambda: any("request" in call for call in list_calls(net, port, start)), 60), command.stop()
    call = next(call for call in list_calls(net, port, start) if "request" in call)
    return bytes.fromhex(call["request"])[5:]


def flip_byte(data, index):
    return data[:index] + bytes([data[index] ^ 1]) + data[index + 1:]


def check_transactions(net):
    expect, payee = net.expect, net.add_wallet("payee", 1)
    payers = [net.add_wallet(f"payer{index}", 0, 100) for index in range(5)]
    set_mode(net, PROXY_PORTS[5], "withhold")
    old, young = (capture_transaction(net, payer, "send --amount", amount, "--to", payee.address, "--id held") for payer, amount in zip(payers[3:], (16, 32)))
    captured_at = time.time()
    rival = payers[0].restore("rival")
    first, second = (capture_transaction(net, wallet, "send --amount", amount, "--to", payee.address) for wallet, amount in [(payers[0], 1), (rival, 2)])
    local = capture_transaction(net, payers[1], "send --amount 99 --to", payers[2].address)
    expect("L126~ L15", "a cross-shard and a same-shard transaction of other amounts have one size", len(local), len(first))
    changed = [flip_byte(first, index) for index in range(0, len(first), 13)]
    results = [submit(net, f"shard-0-{index % 10}", transaction) for index, transaction in enumerate(changed)]
    results += [submit(net, "gateway-0", transaction) for transaction in changed[::8]] + [submit(net, "shard-1-0", first), submit(net, "shard-1-0", b"\1" + first[1:])]
    time.sleep(3)
    net.write_event("note", text=f"{results.count('Ok')} of {len(results)} changed transactions entered a mempool")
    expect("L19", f"none of {len(results)} changed or misdirected transactions is saved", [payee.get_balance(), rival.restore("reader").reply["private"]], ["0.00", "100.00"])
    run_in_parallel(lambda index: submit(net, f"shard-0-{index}", [first, second][index % 2]), range(10))
    wait_until(lambda: payee.get_balance() != "0.00", 20)
    replays = [submit(net, name, transaction) for name in ("gateway-1", "shard-0-3") for transaction in (first, second)]
    time.sleep(3)
    expect("L4 L19 L29", "of two unchanged spends of one note, sent to 5 nodes each and replayed, exactly one arrives", [len(payee.list_payments()), replays.count("Ok") <= 2], [1, True])
    payers[2]("unshield --amount 10").require()
    clear = capture_transaction(net, payers[2], "send-clear --amount 3 --to", payers[1]("address --clear")["address"])
    results = [submit(net, f"shard-0-{index % 10}", flip_byte(clear, index)) for index in range(0, len(clear), 2)]
    time.sleep(2)
    before = payers[1].restore("reader")
    expect("L21", f"none of {len(results)} changed clear transfers is saved", before.reply["clear"], "0.00")
    expect("L21", "the unchanged one is saved once, and an overdraft is refused", [submit(net, "gateway-0", clear), time.sleep(2) or submit(net, "gateway-0", clear) and time.sleep(2), before("balance")["clear"], payers[2]("send-clear --amount 7 --to", before("address --clear")["address"]).result], ["Ok", None, "3.00", "insufficient_clear_funds"])
    port = net.ports["gateway-0"]
    code, message = call_api(net, port, "Gateway/GetNetworkStatus", shardnote_protocol_version="99")
    expect("L61", "another protocol version is refused, with both versions and the side to upgrade", [code, b"99" in message and b"3" in message, b"pgrade" in message], ["FAILED_PRECONDITION", True, True])
    body = b"\1\1\0\0\0" + local
    requests = {"trailing": body + b"\0", "version": b"\7" + body[1:], "truncated": body[:-9], "count": b"\1" + struct.pack("<I", 257) + local * 257, "size": b"\1" + bytes(2_200_000)}
    results = {name: call_api(net, port, "Gateway/Submit", wrap_payload(request))[0] for name, request in requests.items()} | {"network": call_api(net, port, "Gateway/Submit", wrap_payload(body), shardnote_network_id="00" * 32)[0]}
    expect("L114 L60", "malformed, oversized and foreign requests are refused", {name: code in ("INVALID_ARGUMENT", "FAILED_PRECONDITION") or code for name, code in results.items()}, dict.fromkeys(results, True))
    with socket.create_connection(("127.0.0.1", port)) as connection:
        start = time.time()
        connection.settimeout(30)
        while connection.recv(1000):
            pass
    net.expect_range("L115", "a connection without a request ends after 10 s", time.time() - start, 8, 13)
    before = parse_cents(payee.get_balance())
    time.sleep(max(0, captured_at + 105 - time.time()))
    if time.time() < captured_at + 112:
        expect("L22", "a withheld transaction is still saved after 105 epochs", [submit(net, "gateway-0", young), time.sleep(3), parse_cents(payee.get_balance()) - before], ["Ok", None, 3200])
    time.sleep(max(0, captured_at + 121 - time.time()))
    results = [submit(net, name, old) for name in ["gateway-0", *list_nodes("shard-0")]]
    expect("L22 W23", "after 121 epochs every node refuses one, and its wallet has the notes again", ["Ok" in results, payers[3]("payment --id held")["status"], payers[3].get_balance(), payee.list_payments(amount="16.00")], [False, "failed", "100.00", []])


def check_certificates(net):
    expect, port, wallet = net.expect, PROXY_PORTS[6], net.add_wallet("certified", 0, 10)
    network_file = write_network_file(net, "proxied.toml", lambda _: f"http://127.0.0.1:{port}")
    network_file.write_text(re.sub(r"gateways = .*", f'gateways = ["http://127.0.0.1:{port}"]', re.sub(r"\[\[operators\]\]\n(.+\n)+\n", "", network_file.read_text())))
    for mode in ("seven_signers", "six_signers", "repeated_signer", "wrong_signature", "flip"):
        set_mode(net, port, mode)
        start = time.time()
        reply, audit = run_in_parallel(lambda task: task(), [lambda: Wallet(net, f"certified-{mode}")("restore --network", network_file, stdin=wallet.mnemonic, timeout=40), lambda: net("audit --network", network_file, timeout=40)])
        is_valid = mode == "seven_signers"
        expect("L18 L1 L103" if mode != "flip" else "L103", f"with {mode} from their only gateway, a wallet and the audit {'accept' if is_valid else 'refuse'} the blocks",
               [reply["private"] == "10.00" and not reply["stale"], audit.status == 0, is_valid or any(call["edit_count"] for call in list_calls(net, port, start))], [is_valid, is_valid, True])
    set_mode(net, port, "honest")
    expect("L16", "other endpoints keep the network id", net("status --network", network_file)["network_id"], net.network_id)
    text, members = net.network_file.read_text(), re.search(r'members = \["(\w+)", "(\w+)"', net.network_file.read_text())
    edits = {"fee": ('fee = "0.01"', 'fee = "0.02"'), "timing": ("anchor_window_ms = 120000", "anchor_window_ms = 121000"), "balance": ("10000000000.00", "10000000001.00")}
    create = lambda name, edit: Wallet(net, f"genesis-{name}")("create --shard 0 --network", net.write_file(f"genesis-{name}.toml", text.replace(*edit)))  # noqa: E731
    expect("L16", "another fee, timing or balance gives another network", {name: "names another network" in create(name, edit).text for name, edit in edits.items()}, dict.fromkeys(edits, True))
    edits = {"repeated": (members[2], members[1]), "small-order": (members[1], "01" + "00" * 31), "supply": ("10000000000.00", "92233720368547758.08")}
    expect("L16", "a repeated key, a key of small order and a supply of 2^63 are refused", {name: create(name, edit).result for name, edit in edits.items()}, dict.fromkeys(edits, "invalid_network"))
    reply = create("format", ("format_version = 3", "format_version = 77"))
    expect("L60", "an unknown format version is refused and named", [reply.status, "77" in reply.text], [1, True])
    (directory := net.root_directory / "no-parameters").mkdir()
    shutil.copy(network_file, directory / "network.toml")
    remote, environment = Wallet(net, "certified-remote"), {"XDG_CACHE_HOME": str(directory), "HOME": str(directory)}
    remote("restore --network", directory / "network.toml", stdin=wallet.mnemonic).require()
    set_mode(net, port, "slow")
    count_bytes = lambda: sum(sum(call["sizes"]) for call in list_calls(net, port, start) if call["method"] == "GetProvingKey")  # noqa: E731
    start, arguments = time.time(), ["send --amount 1 --id download --to", wallet.address]
    command = remote.start(*arguments, environment=environment)
    wait_until(lambda: count_bytes() > 5e6, 60), command.stop()
    first_size, key_size = count_bytes(), (net.directory / "parameters/pay.key").stat().st_size
    expect("W25", "a killed key download resumes in the next command", [5e6 < first_size < key_size, remote(*arguments, environment=environment).result, count_bytes() < key_size + 3e6], [True, "ok", True])


def check_lying_gateways(net):
    """One operator lies, to wallets and to the other operators. Each operator takes a turn in each mode."""
    expect, wallets = net.expect, []
    for name, shard, is_light in [("lied-scan", 0, False), ("lied-light", 1, True)]:
        wallets.append(net.add_wallet(name, shard, 100, is_light))
    net.kill(GATEWAYS)
    original = net.network_file.read_text()
    write_network_file(net, "network.toml", lambda index: f"http://127.0.0.1:{PROXY_PORTS[index]}")
    net.restart(GATEWAYS)
    try:
        uri, cents = wallets[1].issue_request("--standing --id scan"), [10000, 10000]
        for mode in ("flip", "replay", "empty", "withhold", "false_rejection", "six_signers"):
            start = time.time()
            for port in PROXY_PORTS[:5]:
                set_mode(net, port, mode)
                replies = run_in_parallel(lambda row: row[0].send(row[1], row[2], "--timeout 40 --id", f"{mode}{port}"), [(wallets[0], uri, 2), (wallets[1], wallets[0], 1)])
                cents = [cents[0] - 101, cents[1] + 99]
                balances = run_in_parallel(lambda wallet: wallet("balance"), wallets)
                expect("W20 W115 W14 L9", f"while an operator answers with {mode}, both wallets pay once and read the right balance", [[reply["status"] or reply.result for reply in replies], [[parse_cents(balance["private"]), balance["stale"]] for balance in balances]], [["settled"] * 2, [[value, False] for value in cents]])
                cents = [parse_cents(balance["private"]) for balance in balances]
                set_mode(net, port, "honest")
            expect("W20", f"the mode {mode} has changed a response", any(call["edit_count"] for port in PROXY_PORTS[:5] for call in list_calls(net, port, start)))
    finally:
        net.kill(GATEWAYS), net.network_file.write_text(original), net.restart(GATEWAYS)


def start_extra_gateway(net, name, port, settings="", network_file=None, address="127.0.0.1"):
    net.write_file(f"{name}.toml", f'network_file = "{network_file or net.network_file}"\ndata_directory = "{name}-data"\nlisten_address = "{address}:{port}"\n{settings}')
    net.ports[name] = port
    return Command(net, name, ["gateway", "--config", f"{name}.toml"], timeout=20)


def check_gateway_servers(net):
    expect, wallet = net.expect, net.add_wallet("served", 0, 10)
    expect("L111", "a plaintext gateway refuses a public address", start_extra_gateway(net, "gateway-public", 22200, address="0.0.0.0").wait().status, 1)
    text = net.network_file.read_text()
    for index in range(3):
        text = text.replace(f"http://127.0.0.1:{net.ports[f'shard-0-{index}']}\"", f'http://127.0.0.1:{PROXY_PORTS[7 + index]}"')
        set_mode(net, PROXY_PORTS[7 + index], ["flip", "six_signers", "false_rejection"][index])
    (net.directory / "lying-nodes.toml").write_text(text)
    start, option = time.time(), "--gateway http://127.0.0.1:22202"
    gateway = start_extra_gateway(net, "gateway-new", 22202, network_file=net.directory / "lying-nodes.toml")
    with net.isolate(["gateway-new"], list_nodes("shard-0", range(3, 10)) + GATEWAYS):
        time.sleep(4)
    net.is_ready(["gateway-new"])
    statuses = [wallet(option, "send", "--amount 1 --to", wallet.address, "--id", f"n{index}")["status"] for index in range(4)]
    expect("L107 L108", "a new gateway with 3 lying nodes settles 4 payments, and serves a restore", [statuses, wallet.restore("new", option).reply["private"], any(call["edit_count"] for port in PROXY_PORTS[7:10] for call in list_calls(net, port, start))], [["settled"] * 4, "9.96", True])
    gateway.stop()
    gateway = start_extra_gateway(net, "gateway-limited", 22204, "behind_tls_proxy = true\n[limits]\nclient_requests_per_second = 4\n")
    net.is_ready(["gateway-limited"])
    start, results = time.time(), [call_api(net, 22204, "Gateway/GetCheckpoint", x_forwarded_for=f"192.0.2.{index}, 198.51.100.77") for index in range(60)]
    accepted_count = sum(code == "OK" for code, _ in results)
    net.expect_range("L112", "the last X-Forwarded-For entry gets 5 s of burst and its rate", accepted_count, 18, 22 + 4 * (time.time() - start))
    expect("L112 L113~", "the refusal names the limit, and another client is served", [any(b"client_requests_per_second" in reply for _, reply in results), call_api(net, 22204, "Gateway/GetCheckpoint", x_forwarded_for="198.51.100.78")[0]], [True, "OK"])
    metrics, reply = net.get_page("gateway-limited", "/metrics")[1], gateway.stop(signal.SIGTERM)
    stored = b"".join(path.read_bytes() for path in (net.root_directory / "gateway-limited-data").rglob("*") if path.is_file())
    expect("L127", "the client's address is in no log, metric or file", ["198.51.100" in reply.stderr + metrics, b"198.51.100" in stored or bytes([198, 51, 100, 77]) in stored], [False, False])
    for name in ("gateway-public", "gateway-new", "gateway-limited"):
        del net.ports[name]


def decode_address(text):
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(character):05b}" for character in text.rsplit("1", 1)[1][:-6])
    return bytes(int(bits[index:index + 8], 2) for index in range(0, len(bits) - 7, 8))[7:]


def check_privacy(net):
    capture = Command(net, "operator", ["-i", "lo", "-B", "65536", "-Z", "root", "-w", "packets.pcap", "tcp"], executable="tcpdump")
    capture.wait_for_line("listening")
    employer, scan, light = net.add_wallet("private-employer", 0, "9876543.21"), net.add_wallet("private-scan", 1), net.add_wallet("private-light", 0, None, True)
    uri = light.issue_request("--amount 765432.19 --id confidential-order --memo confidential-invoice")
    employer("send --to", uri).require(), employer.run_payroll(f"address,amount,memo\n{scan.address},654321.98,confidential-wage\n", "--id confidential-payroll --memo-column memo --yes").require()
    light.send(scan, "543219.87", "--memo confidential-rent").require(), employer("unshield --amount 432198.76").require(), light.get_balance(), scan.get_balance()
    time.sleep(2), capture.stop(signal.SIGINT)
    patterns = [b"confidential"] + [form for amount in ("9876543.21", "765432.19", "654321.98", "543219.87") for form in (amount.encode(), struct.pack("<Q", parse_cents(amount)), struct.pack(">Q", parse_cents(amount)))]
    for address in (employer.address, scan.address, light.address.split(":")[-1], uri.split(":")[-1]):
        data = decode_address(address)
        patterns += [address[20:60].encode()] + [form for part in (data[index:index + 16] for index in range(0, len(data) - 16, 16)) if len(set(part)) > 12 for form in (part, part.hex().encode())]
    sources = {"packets": [(net.root_directory / "packets.pcap").read_bytes()], "metrics": [net.get_page(name, "/metrics")[1].encode() for name in net.ports],
               "logs": [net.read_log(name).encode() for name in net.ports], "files": [path.read_bytes() for path in [*net.directory.glob("data/**/*"), *net.directory.glob("processes/*/*.wal")] if path.is_file()]}
    net.expect("L6 L125 W131", f"none of {len(patterns)} forms of amounts, addresses, ids and memos is in any packet, file, log or metric", {name: [pattern.hex() for pattern in patterns if any(pattern in data for data in contents)] for name, contents in sources.items()}, dict.fromkeys(sources, []))
    public = struct.pack("<Q", 43219876)
    net.expect("L6 L125 W131", "control: the same search finds the public unshielded amount", [any(public in data for data in sources[name]) for name in ("packets", "files")], [True, True])
    peer_filter = " or ".join(f"port {port + 1}" for name, port in net.ports.items() if name.startswith("shard-0"))
    net.run_tool("tcpdump", "-Z", "root", "-r", "packets.pcap", "-w", "peers.pcap", peer_filter)
    peers = (net.root_directory / "peers.pcap").read_bytes()
    net.expect("L51", "the packets between nodes do not show even the public amount", [len(peers) > 100_000, public in peers], [True, False])
    first, second = (decode_address(scan("address --new")["address"]) for _ in range(2))
    clear = decode_address(scan("address --clear")["address"])
    net.expect("W136", "two addresses and the clear address share no 4 bytes after the shard and kind", [index for index in range(4, len(first) - 4) if first[index:index + 4] in second[4:] or first[index:index + 4] in clear[4:]], [])
    net.expect("W138~", "the payer's history lacks the order id", "confidential-order" in employer("history").text or b"confidential-order" in decode_address(uri.split(":")[-1]), False)
    [path.unlink() for path in net.root_directory.glob("*.pcap")]


def run_gateways(net):
    net.start_network()
    targets = [*GATEWAYS, "gateway-0", "gateway-1", *list_nodes("shard-0", range(3))]
    net.children.append(subprocess.Popen([sys.executable, Path(__file__).with_name("lying_proxy.py"), net.root_directory, *(f"{port}:{net.ports[name]}" for port, name in zip(PROXY_PORTS, targets))]))
    time.sleep(2)
    net.run_scenarios(check_privacy)
    net.run_scenarios(check_transactions, check_certificates, check_gateway_servers)
    net.run_scenarios(check_lying_gateways)


run_part(run_gateways)
