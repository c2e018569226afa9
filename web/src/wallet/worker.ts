/** The worker that holds the keys. The page locks the wallet by terminating it. */

import { expose, wrap } from "comlink";
import initializeModule, {
  checkProof,
  formatStatement,
  WalletDraft,
  WebWallet,
} from "../../generated/shardnote_web_wallet.js";
import moduleUrl from "../../generated/shardnote_web_wallet_bg.wasm?url";
import { Prover } from "../prover";
import { InvoiceWatch } from "./invoice-watch";
import type { KeyWorker } from "./key-worker";
import { claimRecords, OWNER_CHANNEL_NAME, readHeader, writeRecords } from "./records";
import { SyncSchedule } from "./sync-schedule";
import {
  type CheckedPayment,
  convertToFailure,
  type Entry,
  type Failure,
  type Invoice,
  type Overview,
  type PayeeTerms,
  type Payer,
  type StatementLine,
  type WalletState,
} from "./types";

const HISTORY_PAGE_SIZE = 100;

const ownerChannel = new BroadcastChannel(OWNER_CHANNEL_NAME);
const compiledModule = WebAssembly.compileStreaming(fetch(moduleUrl));
const initialization = initializeModule({ module_or_path: compiledModule });
let report: (state: WalletState) => void;
let draft: WalletDraft;
let wallet: WebWallet;
let schedule: SyncSchedule | undefined;
let watch: InvoiceWatch;
let blockTimeMs: number | undefined;
let changeCount = 0;
let invoiceId: string | undefined;
let historySize = HISTORY_PAGE_SIZE;
let isUpdateScheduled = false;
let isKeyRequested = false;

/** See `crates/web-wallet/src/host.rs`. */
const host = {
  writeRecords: (records: Map<number, Uint8Array>) => writeRecords(records).catch(stopWallet),
  reportChange(): void {
    changeCount += 1;
    scheduleUpdate();
  },
  reportOrderEnd: () => schedule?.requestSync(),
  reportSyncProgress: (syncFraction: number) => report({ syncFraction }),
  reportKeyProgress: (fraction: number) => report({ keyFraction: fraction < 1 ? fraction : undefined }),
};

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

async function publishState(): Promise<void> {
  const [overview, invoice]: [Overview, Invoice | undefined] = await Promise.all([
    wallet.readOverview(historySize, new Date().setHours(0, 0, 0, 0)),
    invoiceId && wallet.getInvoice(invoiceId),
  ]);
  const isBlockNew = overview.blockTimeMs > (blockTimeMs ?? overview.blockTimeMs);
  blockTimeMs = overview.blockTimeMs;
  report({ overview, invoice, changeCount, ...(isBlockNew && { clockOffsetMs: blockTimeMs - Date.now() }) });
}

async function deriveKey(passphrase: string, header?: Uint8Array): Promise<Uint8Array> {
  const worker = new Worker(new URL("./key-worker.ts", import.meta.url), { type: "module" });
  const crash = new Promise<never>((_, reject) => {
    worker.onerror = () => reject(new Error("the key derivation's worker failed"));
  });
  try {
    return await Promise.race([crash, wrap<KeyWorker>(worker)(await compiledModule, passphrase, header)]);
  } finally {
    worker.terminate();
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

async function startWallet(openedWallet: WebWallet): Promise<void> {
  wallet = openedWallet;
  ownerChannel.postMessage(null);
  ownerChannel.onmessage = () => stopWallet({ code: "other_tab" });
  schedule = new SyncSchedule(wallet, (state) => report(state), preloadProvingKey);
  watch = new InvoiceWatch(wallet);
  await publishState();
  preloadProvingKey();
  void schedule.runForever();
}

const api = {
  async connect(listener: (state: WalletState) => void): Promise<void> {
    report = listener;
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
    await startWallet(await draft.store(host, new Prover(), key));
    draft.free();
  },

  async unlockWallet(passphrase: string, networkText?: string): Promise<void> {
    await initialization;
    const key = await deriveKey(passphrase, await readHeader());
    const records = await claimRecords();
    if (records.length === 0) throw { code: "corrupt" } satisfies Failure;
    const opening = WebWallet.open(host, new Prover(), key, records, networkText);
    await startWallet(
      await opening.catch((error) =>
        error?.code === "history_conflict" ? stopWallet(error) : Promise.reject(error),
      ),
    );
  },

  async changePassphrase(oldPassphrase: string, newPassphrase: string): Promise<void> {
    await deriveKey(oldPassphrase, await readHeader());
    await wallet.replaceVaultKey(await deriveKey(newPassphrase));
  },

  /** Includes the invoice `id` in every later state. */
  async selectInvoice(id: string): Promise<void> {
    report({ invoice: await wallet.getInvoice(id) });
    invoiceId = id;
  },

  /** Fails unless `text` is a proof, whose check may still fail, or a valid request or address. */
  classifyCode(text: string): "payee" | "proof" {
    if (text.startsWith("snproof1")) return "proof";
    if (!schedule) throw { code: "invalid_proof" } satisfies Failure;
    wallet.parsePayee(text);
    return "payee";
  },

  /** Uses the open wallet, unless `networkText` is given. */
  async checkProof(text: string, networkText?: string): Promise<CheckedPayment> {
    await initialization;
    return networkText === undefined ? wallet.checkProof(text) : checkProof(networkText, text);
  },

  async confirmPayment(id: string): Promise<void> {
    await wallet.confirmPayment(id);
    await publishState();
  },

  extendHistory(): void {
    historySize += HISTORY_PAGE_SIZE;
    scheduleUpdate();
  },

  requestSync: () => schedule?.requestSync(),
  setVisible: (isVisible: boolean) => schedule?.setVisible(isVisible),
  watchInvoice: (id: string | undefined) => watch.selectInvoice(id),
  parsePayee: (text: string): PayeeTerms => wallet.parsePayee(text),
  reviewPayment: (payee: string, amount: string, memo: string): Promise<Entry> =>
    wallet.reviewPayment(payee, amount, memo),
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
  listStatement: (): Promise<StatementLine[]> => wallet.listStatement(),
  formatStatement: (cells: string[]) => formatStatement(cells) as Uint8Array<ArrayBuffer>,
};

export type WalletWorker = typeof api;
expose(api);
