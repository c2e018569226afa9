import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile, writeFile } from "node:fs/promises";
import { request } from "node:http";
import { createServer as createTlsServer } from "node:https";
import { type AddressInfo, connect, createServer, type Server, type Socket } from "node:net";
import { join } from "node:path";
import { expect } from "@playwright/test";
import type { Devnet } from "./devnet";
import { test } from "./fixtures";
import { CHROMIUM } from "./phone";

const PATH_PREFIX = "/gateway";
const SERVING_NAME = "gateway-0-serving-0";

test.use({
  devnetOptions: { upArguments: ["--shards", "1", "--serving-processes", "1", "--ingest-copies", "1"] },
  launchOptions: { executablePath: CHROMIUM },
  ignoreHTTPSErrors: true,
});

async function listen(server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Serves `url` under `PATH_PREFIX` with a self-signed certificate, and returns the URL of the page. */
async function startTlsProxy(url: string): Promise<string> {
  const command = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout -";
  const pem = execFileSync("openssl", command.split(" "), { stdio: "pipe" });
  const server = createTlsServer({ key: pem, cert: pem }, (incoming, response) => {
    if (!incoming.url?.startsWith(PATH_PREFIX)) return void response.writeHead(404).end();
    const headers = { ...incoming.headers, "x-forwarded-for": "192.0.2.1" };
    const outgoing = request(url + incoming.url.slice(PATH_PREFIX.length), { headers }, (upstream) =>
      upstream.pipe(response.writeHead(upstream.statusCode ?? 502, upstream.headers)),
    );
    incoming.pipe(
      outgoing.on("error", () => (response.headersSent ? response.destroy() : response.writeHead(502).end())),
    );
  });
  return `https://${await listen(server)}${PATH_PREFIX}/`;
}

/** Forwards TCP connections, and delivers no byte while it is cut. */
class PeerLinks {
  private isCut = false;
  private readonly sockets = new Set<Socket>();

  async startProxy(url: string): Promise<string> {
    const { hostname, port } = new URL(url);
    const server = createServer((client) => {
      this.sockets.add(client.on("error", () => {}));
      if (this.isCut) return;
      const upstream = connect(Number(port), hostname).on("error", () => client.destroy());
      this.sockets.add(upstream);
      client.pipe(upstream).pipe(client);
    });
    return `http://${await listen(server)}`;
  }

  setCut(isCut: boolean): void {
    this.isCut = isCut;
    for (const socket of this.sockets) isCut ? socket.unpipe().pause() : socket.destroy();
  }
}

/** Gives the process `name` a network file whose other operators are behind `links`, and a TLS proxy. */
async function configureGateway(devnet: Devnet, name: string, links: PeerLinks): Promise<void> {
  const directory = join(devnet.directory, "net");
  let network = await readFile(join(directory, "network.toml"), "utf8");
  for (const url of devnet.gatewayUrls.slice(1))
    network = network.replaceAll(url, await links.startProxy(url));
  await writeFile(join(directory, "proxied.toml"), network);
  const file = join(directory, "processes", name, "config.toml");
  const config = (await readFile(file, "utf8")).replace("network.toml", "proxied.toml");
  await writeFile(file, config.replace("behind_tls_proxy = false", "behind_tls_proxy = true"));
}

async function startProcess(devnet: Devnet, name: string): Promise<void> {
  // A killed process can still hold its lock.
  await expect(() => devnet.runCommand("devnet start-node --dir net", name)).toPass({ timeout: 120_000 });
}

test("a serving process behind a TLS proxy reports a partition and each failed role", async ({
  devnet,
  page,
}) => {
  const links = new PeerLinks();
  await configureGateway(devnet, SERVING_NAME, links);
  await devnet.signalProcesses(SERVING_NAME, "SIGKILL");
  await startProcess(devnet, SERVING_NAME);
  await page.goto(await startTlsProxy(devnet.gatewayUrls[0] as string));
  const [summary, problems] = [page.getByRole("status"), page.getByRole("list", { name: "Problems" })];
  const operators = page.locator("#operators");
  const expectHealthy = async () => {
    await expect(page.locator("#summary.ok")).toHaveText("Payments work");
    await expect(operators).toHaveText("5 of 5");
  };
  await expectHealthy();

  await test.step("a partition from the other gateways", async () => {
    links.setCut(true);
    await expect(operators).toHaveText("1 of 5");
    await expect(summary).toContainText("not known whether phones see new payments");
    await expect(page.locator("#operators-detail")).toContainText("not reached from here");
    links.setCut(false);
    await expectHealthy();
  });

  await test.step("no sync process", async () => {
    await devnet.signalProcesses("gateway-0-sync-0", "SIGKILL");
    await expect(problems).toContainText("This gateway:");
    await expect(operators).toHaveText("4 of 5");
    await expect(summary).toHaveText("Payments work");
    await startProcess(devnet, "gateway-0-sync-0");
    await expectHealthy();
  });

  await test.step("no ingest process", async () => {
    await devnet.signalProcesses("gateway-0-ingest-0", "SIGKILL");
    await expect(summary).toContainText("not known whether payments work");
    await startProcess(devnet, "gateway-0-ingest-0");
    await expectHealthy();
  });

  await devnet.signalProcesses(SERVING_NAME, "SIGKILL");
  await expect(summary).toHaveText("The gateway sends no report");
});
