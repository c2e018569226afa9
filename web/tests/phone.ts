import { execSync } from "node:child_process";
import { mkdtemp, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import {
  type Browser,
  type BrowserContext,
  chromium,
  expect,
  type Locator,
  type Page,
  type Route,
} from "@playwright/test";
import type { Devnet } from "./devnet";

export const PASSPHRASE = "correct horse";
const ACTION_TIMEOUT_MS = 120_000;
export const CHROMIUM = process.env.CHROMIUM ?? findCommand("chromium", "chromium-browser");

export function findCommand(...names: string[]): string {
  return execSync(names.map((name) => `command -v ${name}`).join(" || "), { encoding: "utf8" }).trim();
}

/** It is about noon in the phones' zone, so that no test passes midnight. The zone is never UTC. */
export const UTC_OFFSET_HOURS = 12 - new Date().getUTCHours() || 1;
export const TIME_ZONE = `Etc/GMT${UTC_OFFSET_HOURS > 0 ? "-" : "+"}${Math.abs(UTC_OFFSET_HOURS)}`;

export interface PhoneOptions {
  flags?: string[];
  /** The cores of the browser, in the syntax of `taskset`. */
  cpuList?: string;
  startUrl?: string;
}

/** A browser process with its own storage and camera, driven as a member would. */
export class Phone {
  context!: BrowserContext;
  page!: Page;
  words: string[] = [];
  /** The home shard, as the gateway of a new wallet sees it. */
  shard?: number;
  entryGatewayUrl?: string;
  /** Uncaught errors, policy violations and requests to third parties. */
  readonly problems: string[] = [];

  private constructor(
    private readonly devnet: Devnet,
    private readonly directory: string,
    private readonly options: PhoneOptions,
  ) {}

  static async create(devnet: Devnet, options: PhoneOptions = {}): Promise<Phone> {
    const phone = new Phone(devnet, await mkdtemp(join(devnet.directory, "phone-")), options);
    await writeFile(phone.cameraFile, "");
    await phone.startBrowser();
    return phone;
  }

  private get cameraFile(): string {
    return join(this.directory, "camera.mjpeg");
  }

  get balance(): Locator {
    return this.page.getByRole("region", { name: "Balance" }).getByRole("paragraph");
  }

  get history(): Locator {
    return this.page.getByRole("listitem");
  }

  private async launchChromium(): Promise<BrowserContext> {
    const { flags = [], cpuList } = this.options;
    const launcher = join(this.directory, "launch");
    if (cpuList)
      await writeFile(launcher, `#!/bin/sh\nexec taskset -c ${cpuList} "${CHROMIUM}" "$@"\n`, {
        mode: 0o700,
      });
    return chromium.launchPersistentContext(join(this.directory, "profile"), {
      executablePath: cpuList ? launcher : CHROMIUM,
      args: [
        "--use-fake-device-for-media-stream",
        `--use-file-for-fake-video-capture=${this.cameraFile}`,
        ...flags,
      ],
      permissions: ["camera", "clipboard-read", "clipboard-write"],
      viewport: { width: 390, height: 780 },
      deviceScaleFactor: 2,
      reducedMotion: "reduce",
      locale: "en-US",
      timezoneId: TIME_ZONE,
    });
  }

  async startBrowser(): Promise<void> {
    this.context = await this.launchChromium();
    this.context.setDefaultTimeout(ACTION_TIMEOUT_MS);
    this.context.on("weberror", (error) => this.problems.push(error.error().message));
    this.context.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) this.problems.push(message.text());
    });
    this.context.on("request", (request) => {
      const { origin, pathname } = new URL(request.url());
      if (`${origin}/` !== this.devnet.url && !this.devnet.gatewayUrls.includes(origin))
        this.problems.push(request.url());
      // After the 5 bytes of a gRPC frame come the field's tag and value, unless the value is 0.
      if (pathname.endsWith("/GetCheckpoint")) this.shard = request.postDataBuffer()?.[6] ?? 0;
      if (pathname.endsWith("/GetManifest")) this.entryGatewayUrl = origin;
    });
    this.page = this.context.pages()[0] as Page;
    await this.page.goto(this.options.startUrl ?? this.devnet.url);
  }

  async tapControl(name: string | RegExp): Promise<void> {
    const options = { name, exact: true };
    await this.page.getByRole("button", options).or(this.page.getByRole("link", options)).click();
  }

  async submitForm(valueByLabel: Record<string, string>, buttonName: string): Promise<void> {
    for (const [label, value] of Object.entries(valueByLabel))
      await this.page.getByLabel(label, { exact: true }).fill(value);
    await this.tapControl(buttonName);
  }

  async expectHeading(name: string): Promise<void> {
    await expect(this.page.getByRole("heading", { name, exact: true })).toBeVisible();
  }

  /** Expects the result `name`, which is green only if `isGreen`. */
  async expectResult(name: string, isGreen: boolean): Promise<void> {
    await this.expectHeading(name);
    await expect(this.page.locator(".result.check")).toHaveCount(Number(isGreen));
  }

  async expectAlert(text: string | RegExp): Promise<void> {
    await expect(this.page.getByRole("alert")).toContainText(text);
  }

  async showHome(): Promise<void> {
    await this.page.evaluate(() => location.assign("#/"));
    await this.expectHeading("Wallet");
  }

  /** Refreshes until the balance is `amount`. */
  async expectBalance(amount: string): Promise<void> {
    await this.showHome();
    await expect(async () => {
      await this.tapControl("Refresh");
      await expect(this.balance).toHaveText(amount, { timeout: 3000 });
    }).toPass({ timeout: ACTION_TIMEOUT_MS });
  }

  /** Starts again until the wallet's random shard is `shard`, if that is given. */
  async createWallet(shard?: number): Promise<void> {
    for (let attemptIndex = 0; ; attemptIndex++) {
      await this.tapControl("Create a wallet");
      await this.expectHeading("Your recovery words");
      if (shard === undefined || shard === this.shard) break;
      expect(attemptIndex).toBeLessThan(40);
      await this.tapControl("Back");
    }
    await this.confirmWords();
    await this.choosePassphrase();
  }

  /** Writes down the words on the screen, and passes their check. */
  async confirmWords(): Promise<void> {
    await this.expectHeading("Your recovery words");
    this.words = await this.page.getByRole("listitem").allInnerTexts();
    await this.tapControl("I have written them down");
    await this.expectHeading("Check your words");
    const labels = await this.page.locator("label").allInnerTexts();
    await this.submitForm(
      Object.fromEntries(labels.map((label) => [label, this.words[Number(label.split(" ")[1]) - 1] ?? ""])),
      "Continue",
    );
  }

  /** Goes through a move up to its confirmation. */
  async prepareMove(): Promise<void> {
    await this.showHome();
    await this.tapControl("Settings");
    await this.tapControl("My phone or words were stolen");
    await this.tapControl("Show my new words");
    await this.confirmWords();
  }

  async confirmMove(passphrase = PASSPHRASE): Promise<void> {
    await this.submitForm({ Passphrase: passphrase }, "Move my money");
  }

  /** Returns the link to the proof of the payment on the screen. */
  async copyProofLink(): Promise<string> {
    await this.tapControl("Proof of payment");
    return this.copySharedText("Share the proof");
  }

  async createFundedWallet(amount: string, shard?: number): Promise<void> {
    await this.createWallet(shard);
    await this.devnet.payWage(await this.createStandingRequest("Bakery"), amount, "Wage");
    await this.expectBalance(`${amount}.00`);
  }

  /** Pays an invoice of the devnet's command-line wallet. */
  async payEmployer(amount: string, total: string): Promise<void> {
    const { uri } = await this.devnet.runCommand<{ uri: string }>(
      "wallet --dir employer request --amount",
      amount,
    );
    await this.page.goto(`${this.devnet.url}#/pay/${uri}`);
    await this.tapControl(`Pay ${total}`);
    await this.expectHeading("Settled");
  }

  /** Fails the first request of every later sync. */
  async blockSyncs(): Promise<void> {
    await this.context.route("**/GetManifest", (route) => route.abort());
  }

  /** Delays every request to a gateway until `action` has ended. */
  async runWithoutResponses(action: () => Promise<void>): Promise<void> {
    const routes: Route[] = [];
    let isDelaying = true;
    await this.context.route(
      ({ origin }) => this.devnet.gatewayUrls.includes(origin),
      (route) => (isDelaying ? routes.push(route) : route.continue()),
    );
    await action();
    isDelaying = false;
    await Promise.allSettled(routes.map((route) => route.continue()));
  }

  /** Playwright makes the renderer keep a copy of every response. No public call turns that off. */
  async stopInspectingRequests(): Promise<void> {
    // biome-ignore lint/suspicious/noExplicitAny: these fields are private.
    const { delegate } = (this.page as any)._connection.toImpl(this.page);
    for (const session of delegate._networkManager._sessions.keys()) await session.send("Network.disable");
  }

  async listProcesses(type: string): Promise<number[]> {
    const session = await (this.context.browser() as Browser).newBrowserCDPSession();
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    return processInfo.filter((info) => info.type === type).map((info) => info.id);
  }

  /** Stops the page and its workers during `action`, as a phone does with an application in the background. */
  async runFrozen(action: () => Promise<unknown>): Promise<void> {
    const pids = await this.listProcesses("renderer");
    for (const pid of pids) process.kill(pid, "SIGSTOP");
    try {
      await action();
    } finally {
      for (const pid of pids) process.kill(pid, "SIGCONT");
    }
  }

  async downloadFile(buttonName: string): Promise<string> {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.tapControl(buttonName)]);
    return readFile(await download.path(), "utf8");
  }

  async restoreWallet(phrase: string): Promise<void> {
    await this.tapControl("Restore a wallet");
    await this.submitForm({ "Recovery words": phrase }, "Continue");
    await this.choosePassphrase();
  }

  private async choosePassphrase(): Promise<void> {
    await this.submitForm(
      { "New passphrase": PASSPHRASE, "Repeat the passphrase": PASSPHRASE },
      "Open my wallet",
    );
    // A claim code's link opens its own screen first.
    await expect(this.balance.or(this.page.getByRole("heading", { name: "Claim code" }))).toBeVisible();
  }

  async unlockWallet(passphrase = PASSPHRASE): Promise<void> {
    await this.submitForm({ Passphrase: passphrase }, "Unlock");
  }

  async createStandingRequest(name: string): Promise<string> {
    await this.showHome();
    await this.tapControl("Get paid");
    await this.tapControl("Wages");
    await this.submitForm({ "Payer's name": name }, "Create a code");
    return this.page.getByRole("textbox", { name: "Payment code" }).inputValue();
  }

  async createInvoice(amount: string, memo: string): Promise<void> {
    await this.showHome();
    await this.tapControl("Get paid");
    await this.submitForm({ Amount: amount, "Message (optional)": memo }, "Show QR code");
    await expect(this.page.getByText("Waiting for payment")).toBeVisible();
  }

  async copySharedText(buttonName: string): Promise<string> {
    await this.tapControl(buttonName);
    await expect(this.page.getByText("Copied")).toBeVisible();
    return this.page.evaluate(() => navigator.clipboard.readText());
  }

  /** Makes the screen of `other` the image of every later camera stream. */
  async setCameraImage(other: Phone): Promise<void> {
    await writeFile(this.cameraFile, await other.page.screenshot({ type: "jpeg" }));
  }

  async scanScreen(payee: Phone): Promise<void> {
    await this.setCameraImage(payee);
    await this.showHome();
    await this.tapControl("Pay");
  }
}
