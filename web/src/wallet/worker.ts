/** The worker that holds the keys. The page locks the wallet by terminating it. */

import { expose, transfer, wrap } from "comlink";
import initializeModule, {
  checkIncome,
  checkProof,
  formatStatement,
  WalletDraft,
  WebWallet,
} from "../../generated/shardnote_web_wallet.js";
import moduleUrl from "../../generated/shardnote_web_wallet_bg.wasm?url";
import { Prover } from "../prover";
import type { RunWorkers } from "../workers";
import { Forwarder } from "./forwarding";
import { InvoiceWatch } from "./invoice-watch";
import type { KeyWorker } from "./key-worker";
import { claimRecords, deleteGeneration, OWNER_CHANNEL_NAME, readHeader, writeRecords } from "./records";
import { SyncSchedule } from "./sync-schedule";
import {
  type CheckedPayment,
  type ConfirmedIncome,
  convertToFailure,
  type Entry,
  type Failure,
  type Invoice,
  type OldPayer,
  type Overview,
  type PayeeTerms,
  type Payer,
  type Redemption,
  type StatementLine,
  type VerifiedIncome,
  type WalletState,
} from "./types";

const HISTORY_PAGE_SIZE = 100;

const ownerChannel = new BroadcastChannel(OWNER_CHANNEL_NAME);
const compiledModule = WebAssembly.compileStreaming(fetch(moduleUrl));
const initialization = initializeModule({ module_or_path: compiledModule });
let runWorkers: RunWorkers;
let prover: Prover;
let report: (state: WalletState) => void;
let draft: WalletDraft;
let wallet: WebWallet;
/** The wallets that the member has moved from, oldest first. The index of each is its generation. */
let oldWallets: WebWallet[] = [];
let forwarder: Forwarder;
let schedule: SyncSchedule | undefined;
let watch: InvoiceWatch;
let blockTimeMs: number | undefined;
let clockOffsetMs = 0;
let changeCount = 0;
let invoiceId: string | undefined;
let historySize = HISTORY_PAGE_SIZE;
let isUpdateScheduled = false;
let isKeyRequested = false;

/** See `crates/web-wallet/src/host.rs`. */
function createHost(generation: number) {
  const isOpen = () => generation === oldWallets.length;
  return {
    writeRecords: (records: Map<number, Uint8Array>) => writeRecords([generation, records]).catch(stopWallet),
    reportChange(): void {
      if (!isOpen()) return;
      changeCount += 1;
      scheduleUpdate();
    },
    reportOrderEnd: () => schedule?.requestSync(),
    reportSyncProgress: (syncFraction: number) => isOpen() && report({ syncFraction }),
    reportKeyProgress: (fraction: number) => report({ keyFraction: fraction < 1 ? fraction : undefined }),
  };
}

function stopWallet(error: unknown): Promise<never> {
  report({ fatalFailure: convertToFailure(error) });
  return new Promise(() => {});
}

function scheduleUpdate(): void {
  if (!schedule || isUpdateScheduled) return;
  isUpdateScheduled = true;
  setTimeout(() => {
    isUpdateScheduled = false;
    publishState().catch(stopWallet);
  });
}

/** Payments have the network's timestamps, so a wrong clock of this device must not select the day. */
function getDayStartMs(): number {
  return new Date(Date.now() + clockOffsetMs).setHours(0, 0, 0, 0);
}

async function publishState(): Promise<void> {
  const dayStartMs = getDayStartMs();
  const [overview, invoice]: [Overview, Invoice | undefined] = await Promise.all([
    wallet.readOverview(historySize, dayStartMs),
    invoiceId && wallet.getInvoice(invoiceId),
  ]);
  if (overview.blockTimeMs > (blockTimeMs ?? overview.blockTimeMs))
    clockOffsetMs = overview.blockTimeMs - Date.now();
  blockTimeMs = overview.blockTimeMs;
  report({ overview, invoice, changeCount, clockOffsetMs });
  if (getDayStartMs() !== dayStartMs) scheduleUpdate();
}

async function deriveKey(passphrase: string, header?: Uint8Array): Promise<Uint8Array> {
  const { port1, port2 } = new MessageChannel();
  const crash = runWorkers("key", [port2]);
  try {
    return await Promise.race([crash, wrap<KeyWorker>(port1)(await compiledModule, passphrase, header)]);
  } finally {
    void runWorkers("key", []);
  }
}

/** A failed download starts again after the next sync. */
function preloadProvingKey(): void {
  if (isKeyRequested) return;
  isKeyRequested = true;
  wallet.loadProvingKey().catch(() => {
    isKeyRequested = false;
    report({ keyFraction: undefined });
  });
}

function forwardMoney(): void {
  forwarder.forwardMoney(oldWallets, wallet).catch(stopWallet);
}

async function handleSync(): Promise<void> {
  preloadProvingKey();
  forwardMoney();
  report({ hasMoved: await wallet.hasMoved() });
}

/** Makes the last of `wallets` the one that the page shows. */
async function selectWallet(wallets: WebWallet[]): Promise<void> {
  [oldWallets, wallet] = [wallets.slice(0, -1), wallets.at(-1) as WebWallet];
  for (const oldWallet of oldWallets) wallet.addOldWallet(oldWallet);
  [watch, invoiceId] = [new InvoiceWatch(wallet), undefined];
  const ownForwarder = new Forwarder(
    (move) => forwarder === ownForwarder && report({ move }),
    () => schedule?.requestSync(),
  );
  forwarder = ownForwarder;
  forwardMoney();
  report({ hasMoved: await wallet.hasMoved() });
  await publishState();
}

async function startWallet(wallets: WebWallet[]): Promise<void> {
  ownerChannel.postMessage(null);
  ownerChannel.onmessage = () => stopWallet({ code: "other_tab" });
  await selectWallet(wallets);
  schedule = new SyncSchedule(
    () => wallet,
    (state) => report(state),
    () => void handleSync().catch(stopWallet),
  );
  preloadProvingKey();
  schedule.runForever().catch(stopWallet);
}

async function openWallets(key: Uint8Array, networkText?: string): Promise<WebWallet[]> {
  const wallets: WebWallet[] = [];
  for (const [generation, records] of (await claimRecords()).entries()) {
    if (records.length === 0) throw { code: "corrupt" } satisfies Failure;
    wallets.push(await WebWallet.open(createHost(generation), prover, key, records, networkText));
  }
  const [newest, previous] = wallets.toReversed();
  if (!newest) throw { code: "corrupt" } satisfies Failure;
  // The page was closed before its move had started, so the newest wallet is empty.
  if (previous && !(await previous.isSuccessor(newest))) {
    wallets.pop();
    await deleteGeneration(wallets.length);
  }
  return wallets;
}

const api = {
  async connect(listener: (state: WalletState) => void, runOnPage: RunWorkers): Promise<void> {
    report = listener;
    runWorkers = (kind, ports) => runOnPage(kind, transfer(ports, ports));
    prover = new Prover(runWorkers);
    await initialization;
  },

  /** Returns the recovery words, unless `phrase` has them. */
  async prepareWallet(networkText: string, phrase?: string): Promise<string[]> {
    await initialization;
    draft = await WalletDraft.prepare(networkText, phrase);
    return draft.phrase?.split(" ") ?? [];
  },

  async storeWallet(passphrase: string): Promise<void> {
    const key = await deriveKey(passphrase);
    if ((await claimRecords()).length > 0) return stopWallet({ code: "other_tab" });
    await startWallet([await draft.store(createHost(0), prover, key)]).catch(stopWallet);
    draft.free();
  },

  async unlockWallet(passphrase: string, networkText?: string): Promise<void> {
    await initialization;
    const key = await deriveKey(passphrase, await readHeader());
    const opening = openWallets(key, networkText);
    await startWallet(
      await opening.catch((error) =>
        error?.code === "history_conflict" ? stopWallet(error) : Promise.reject(error),
      ),
    ).catch(stopWallet);
  },

  async changePassphrase(oldPassphrase: string, newPassphrase: string): Promise<void> {
    await deriveKey(oldPassphrase, await readHeader());
    const [key, wallets] = [await deriveKey(newPassphrase), [...oldWallets, wallet]];
    // All generations change in one transaction.
    const writes: Parameters<typeof writeRecords> = [];
    let startWrite: () => void;
    const write = new Promise<void>((resolve) => {
      startWrite = resolve;
    }).then(() => writeRecords(...writes).catch(stopWallet));
    const createWriter = (generation: number) => ({
      writeRecords(records: Map<number, Uint8Array>): Promise<void> {
        if (writes.push([generation, records]) === wallets.length) startWrite();
        return write;
      },
    });
    await Promise.all(wallets.map((each, generation) => each.replaceVaultKey(key, createWriter(generation))));
  },

  /** Stores the prepared wallet, makes it the open one, and starts to forward the money of all earlier ones. */
  async moveWallet(passphrase: string): Promise<void> {
    const [key, wallets, phrase] = [
      await deriveKey(passphrase, await readHeader()),
      [...oldWallets, wallet],
      draft.phrase ?? "",
    ];
    const successor = await draft.store(createHost(wallets.length), prover, key);
    // The first call decides whether the move exists after a crash.
    for (const oldWallet of wallets.toReversed())
      await oldWallet.startMove(successor, phrase).catch(stopWallet);
    draft.free();
    await selectWallet([...wallets, successor]);
  },

  forwardMoney,
  closeIncompleteMoves: () => wallet.closeIncompleteMoves(),

  async nameOldPayer({ generation, uri }: OldPayer, name: string): Promise<void> {
    await oldWallets[generation]?.namePayer(uri, name);
    await forwarder.updateSummary(wallet);
  },

  /** Includes the invoice `id` in every later state. */
  async selectInvoice(id: string): Promise<void> {
    report({ invoice: await wallet.getInvoice(id) });
    invoiceId = id;
  },

  /** Fails unless `text` is a proof, whose check may still fail, or a valid claim code, request or address. */
  classifyCode(text: string): "payee" | "proof" | "claim" {
    if (text.startsWith("snproof1")) return "proof";
    if (!schedule) throw { code: "invalid_proof" } satisfies Failure;
    if (text.startsWith("snclaim1")) {
      wallet.checkClaim(text);
      return "claim";
    }
    wallet.parsePayee(text);
    return "payee";
  },

  /** Uses the open wallet, unless `networkText` is given. */
  async checkProof(text: string, networkText?: string): Promise<CheckedPayment> {
    await initialization;
    return networkText === undefined ? wallet.checkProof(text) : checkProof(networkText, text);
  },

  async checkIncome(
    networkText: string,
    text: string,
    identities: string[],
    challenge: string,
  ): Promise<VerifiedIncome> {
    await initialization;
    return checkIncome(networkText, text, identities, challenge);
  },

  async confirmPayment(id: string): Promise<void> {
    await wallet.confirmPayment(id);
    await publishState();
  },

  async redeemClaim(code: string): Promise<Redemption> {
    const redemption = await wallet.redeemClaim(code);
    schedule?.requestSync();
    return redemption;
  },

  extendHistory(): void {
    historySize += HISTORY_PAGE_SIZE;
    scheduleUpdate();
  },

  requestSync: () => schedule?.requestSync(),
  setVisible: (isVisible: boolean) => schedule?.setVisible(isVisible),
  watchInvoice: (id: string | undefined) => watch.selectInvoice(id),
  parsePayee: (text: string): PayeeTerms => wallet.parsePayee(text),
  reviewPayment: (payee: string, amount: string, memo: string, omitsReturnAddress: boolean): Promise<Entry> =>
    wallet.reviewPayment(payee, amount, memo, omitsReturnAddress),
  reviewRefund: (receipt: string, amount: string, confirmedEqualCount: number): Promise<Entry> =>
    wallet.reviewRefund(receipt, amount, confirmedEqualCount),
  cancelReview: () => wallet.cancelReview(),
  dismissOrder: (id: string) => wallet.dismissOrder(id),
  createInvoice: (amount: string, memo: string, lifetimeSeconds: number): Promise<Invoice> =>
    wallet.createInvoice(amount, memo, lifetimeSeconds),
  listUnpaidInvoices: (): Promise<Invoice[]> => wallet.listUnpaidInvoices(),
  listPayers: (): Promise<Payer[]> => wallet.listPayers(),
  addPayer: (name: string) => wallet.addPayer(name),
  namePayer: (uri: string, name: string) => wallet.namePayer(uri, name),
  savePayerNames: () => wallet.savePayerNames(),
  disclosePayment: (id: string, partIndex: number) => wallet.disclosePayment(id, partIndex),
  listConfirmedIncome: (texts: string[]): Promise<ConfirmedIncome[]> => wallet.listConfirmedIncome(texts),
  proveIncome: (texts: string[], ids: string[], challenge: string) =>
    wallet.proveIncome(texts, ids, challenge),
  listStatement: (): Promise<StatementLine[]> => wallet.listStatement(),
  formatStatement: (cells: string[]) => formatStatement(cells) as Uint8Array<ArrayBuffer>,
};

export type WalletWorker = typeof api;
expose(api);
