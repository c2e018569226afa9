"""The documented setup of a network with a private certificate authority. It omits the ceremony, which needs over 20 minutes of CPU time."""

import shutil
import time

from recorder import Command, Wallet, run_in_parallel, run_part, wait_until


def check_setup(net):
    expect, root = net.expect, net.root_directory
    nodes = [(chain, index) for chain in ("root", "zone-0", "shard-0") for index in range(10)]
    (root / "descriptors").mkdir()
    for number, (chain, index) in enumerate(nodes):
        net("genesis init-node --dir", f"{chain}-{index}", "--chain", chain, "--operator", f"operator{index % 4}", "--site", f"site{index % 4}", "--host", f"127.0.0.{2 + index}", "--peer-port", 20000 + 2 * number, "--api-port", 20001 + 2 * number).require()
        shutil.copy(next((root / f"{chain}-{index}").glob("*.descriptor.toml")), root / f"descriptors/{chain}-{index}.descriptor.toml")
    net("genesis init-operator --key-file operator.key --name east --url https://localhost:20443").require(), shutil.copy(root / "east.operator.toml", root / "descriptors")
    account = net("genesis init-account").require()
    net.write_file("topology.toml", f'format_version = 1\nname = "fuyao"\ntimestamp_ms = {int(time.time()) - 60}000\nfee = "0.01"\n[[shards]]\nzone = 0\ntreasury = "{account["account"]}"\naccounts = [{{ account = "{account["account"]}", balance = "1000000.00" }}]\n')
    assemble = lambda descriptors, output, *options: net("genesis assemble --topology topology.toml --descriptors", descriptors, "--output-dir", output, *options)  # noqa: E731
    assemble("descriptors", "network", "--test-network").require()
    expect("L86~", "a production genesis needs a ceremony", assemble("descriptors", "network3").status in (1, 2))
    net.network_file = root / "network/network.toml"
    new_key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    for text in [f"{new_key} -subj /CN=fuyao -keyout ca.key -out ca.pem", f"{new_key} -subj /CN=other -keyout other.key -out other.pem",
                 f"{new_key} -subj /CN=localhost -CA ca.pem -CAkey ca.key -keyout key.pem -out certificate.pem -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE"]:
        net.run_tool("openssl", "req", "-x509", *text.split()).require()
    trusted = {"SHARDNOTE_CA_CERTIFICATE": str(root / "ca.pem")}
    for chain, index in nodes:
        shutil.copy(net.network_file, root / f"{chain}-{index}")
    run_in_parallel(lambda node: net("node --initialize --config", f"{node[0]}-{node[1]}/node.toml", environment=trusted).require(), nodes)
    for chain, index in nodes:
        Command(net, f"{chain}-{index}", ["node", "--config", f"{chain}-{index}/node.toml"], environment=trusted)
    net("genesis init-gateway --dir gateway --listen 127.0.0.1:20443 --operator-key-file", root / "operator.key", "--certificate-file", root / "certificate.pem", "--key-file", root / "key.pem", environment=trusted).require()
    shutil.copytree(root / "network", root / "gateway", dirs_exist_ok=True), Command(net, "gateway", ["gateway", "--config", "gateway/gateway.toml"], environment=trusted)
    wait_until(lambda: net.inspect("status", environment=trusted).status == 0 or time.sleep(1), 60)
    treasury, member = Wallet(net, "treasury"), Wallet(net, "member")
    treasury("restore --shard 0 --network", net.network_file, stdin=account["mnemonic"], environment=trusted).require(), treasury("shield --amount 1000", environment=trusted).require()
    treasury.send(member("create --shard 0 --network", net.network_file, environment=trusted)["address"], 25, environment=trusted).require()
    expect("L89", "steps 2 to 7, with test keys instead of a ceremony, give a network that pays and passes the audit under a private authority", [member("balance", environment=trusted)["private"], net.inspect("audit", environment=trusted)["ok"]], ["25.00", True])
    expect("L89", "with another authority, the system's is not trusted", net.inspect("status", environment={"SHARDNOTE_CA_CERTIFICATE": str(root / "other.pem"), "SSL_CERT_FILE": str(root / "ca.pem")}).status, 1)


run_part(lambda net: net.run_scenarios(check_setup, thread_count=1))
