// Renders status.json, and polls it for as long as the page is open. The health crate decides every verdict.

import { createElement, setText, updateChildren } from "./dom.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
// A gateway needs up to one epoch for a report, which may then be one epoch old.
const MAX_REPORT_AGE_EPOCHS = 2;

const FAILURE_TEXTS = {
  unreachable: "No answer",
  restarting: "Restarting after a failure",
  disk_full: "Disk full",
  isolated: "Cut off from the other nodes",
  behind: "Not voting or behind",
};

let hasReport = false;
let reportTimeMs = performance.now();
let maxReportDelayMs = REQUEST_TIMEOUT_MS;

const formatCount = (count) => count.toLocaleString("en-US");
const formatRate = (rate) => rate.toLocaleString("en-US", rate < 10 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: rate < 100 ? 1 : 0 });
const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(2)} s`;
const formatAge = (milliseconds) => {
  const units = [[86_400_000, "days"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [unitMs, name] = units.find(([unitMs]) => milliseconds >= 2 * unitMs) ?? [];
  return name ? `${Math.floor(milliseconds / unitMs)} ${name}` : formatSeconds(milliseconds);
};
// Amounts are decimal strings that can exceed the precision of a number.
const formatAmount = (amount) => amount.replace(/\B(?=(\d{3})+\.)/g, ",");

function setFigure(id, value, detail, level = "") {
  setText(`${id}-detail`, detail);
  setText(id, value).className = `value ${level}`;
}

// Returns one line for each kind of failure, with the names that `shardnote status --nodes` uses.
function describeFailures({ chain, nodes }) {
  const lines = Object.entries(FAILURE_TEXTS).map(([state, text]) => {
    const names = nodes.flatMap((nodeState, index) => (nodeState === state ? [`${chain}-${index}`] : []));
    return names.length > 0 && `${text}: ${names.length === nodes.length ? "all nodes" : names.join(", ")}`;
  });
  return lines.filter(Boolean).join("\n");
}

function createChainCard(chain) {
  const nodes = chain.nodes.map((state) => createElement("i", `node ${state}`));
  const details = chain.height > 0 ? [`height ${formatCount(chain.height)}`, `${formatAge(chain.block_age_ms)} old`] : ["no block yet"];
  if (chain.chain.startsWith("shard")) details.push(`${formatRate(chain.transactions_per_second)}/s`);
  const card = createElement(
    "article",
    "chain",
    createElement("div", "title", createElement("h3", "", chain.chain), createElement("span", chain.summary.level, chain.summary.text)),
    createElement("div", "nodes", ...nodes, createElement("span", "", `${chain.voting_count} of ${nodes.length} nodes vote`)),
    createElement("p", "failures", ...[describeFailures(chain)].filter(Boolean)),
    createElement("p", "detail", details.join(" · ")),
  );
  card.id = chain.chain;
  return card;
}

function createSubtree(chain, chains) {
  const children = chains.filter((child) => child.parent === chain.chain).map((child) => createSubtree(child, chains));
  const subtree = createElement("div", "", createChainCard(chain));
  if (children.length > 0) subtree.append(createElement("div", "children", ...children));
  return subtree;
}

function renderSummary(text, level, note) {
  setText("summary", text).className = level;
  setText("summary-note", note);
}

function renderProblems({ problems, gateway }) {
  const createItem = (prefix) => (problem) =>
    createElement("li", problem.severity === "critical" ? "critical" : "warning", prefix + problem.detail);
  const items = [...problems.map(createItem("")), ...gateway.problems.map(createItem("This gateway: "))];
  updateChildren(document.getElementById("problems"), items);
}

function renderOperators({ operators, problems }) {
  if (!operators) {
    setFigure("operators", "no data", "not all have been asked yet");
    return;
  }
  const failedNames = operators.filter((operator) => !operator.is_serving).map((operator) => operator.name);
  const shortage = problems.find((problem) => problem.code === "too_few_operators");
  const level = shortage?.severity ?? (failedNames.length > 0 ? "warning" : "ok");
  // The gateway names the operators that are down only if it knows that.
  const failureLabel = !problems.some((problem) => problem.code === "operators_not_serving") ? "not reached from here" : "not serving";
  const failures = failedNames.length > 0 ? `\n${failureLabel}: ${failedNames.join(", ")}` : "";
  setFigure("operators", `${operators.length - failedNames.length} of ${operators.length}`, `serve phones, which need 4${failures}`, level);
}

// The latency covers only the payments that have settled, so it must not hide those that wait.
function renderLatency({ chains, problems, settlement_latency: latency }, period) {
  const pause = problems.find((problem) => ["settlement_paused", "chain_stalled"].includes(problem.code));
  if (pause) {
    const settlingShards = chains.filter((chain) => chain.is_settling);
    const detail = latency ? `p99 ${formatSeconds(latency.p99_ms)} of those that settled between shards, ${period}` : `none settled between shards in the ${period}`;
    setFigure("latency", settlingShards.length > 1 ? "partly paused" : "paused", detail, "critical");
  } else if (latency) {
    setFigure("latency", formatSeconds(latency.p99_ms), `p99, ${period}\nmedian ${formatSeconds(latency.p50_ms)}\nfrom burn to mint`);
  } else {
    setFigure("latency", "no data", `no payment between shards settled in the ${period}`);
  }
}

function renderFigures(report) {
  const { chains, batches, supply, transactions_per_second, window_ms } = report;
  const period = `last ${Math.round(window_ms / 1000)} s`;
  const transactionCount = chains.reduce((count, chain) => count + chain.transaction_count, 0);
  setFigure("throughput", `${formatRate(transactions_per_second)}/s`, `transactions, ${period}\n${formatCount(transactionCount)} seen by this gateway`);
  renderLatency(report, period);
  renderOperators(report);
  const stages = ["certification", "decision", "mint"].map((stage) => [stage, batches[`awaiting_${stage}`]]);
  setFigure(
    "batches",
    formatCount(stages.reduce((total, [, count]) => total + count, 0)),
    stages.map(([stage, count]) => `${formatCount(count)} awaiting ${stage}`).join("\n"),
  );
  setFigure("refunds", formatCount(batches.refunded_total), `excluded a lagging shard,\nas seen by this gateway\n${formatCount(batches.decided_total)} decided since genesis`);
  if (!supply) {
    setFigure("supply", "no data", "no root block yet");
    return;
  }
  const amounts = `${formatAmount(supply.clear_total)} clear\n${formatAmount(supply.private_total)} private\n${formatAmount(supply.genesis_supply)} at genesis`;
  setFigure("supply", supply.is_conserved ? "conserved" : "violated", amounts, supply.is_conserved ? "ok" : "critical");
}

function renderReport(report) {
  setText("network-name", report.network_name);
  setText("network", `${report.network_kind} network ${report.network_id} · epoch ${formatSeconds(report.epoch_ms)}`);
  const isPartial = report.chains.length < report.chain_count;
  renderSummary(report.summary.text, report.summary.level, isPartial ? `This gateway follows ${report.chains.length} of ${report.chain_count} chains.` : "");
  renderProblems(report);
  renderFigures(report);
  const root = report.chains.find((chain) => chain.parent === null);
  updateChildren(document.getElementById("hierarchy"), [createSubtree(root, report.chains)]);
}

// Without a response, the page cannot tell a failed gateway from a failed connection.
function hideReport(httpStatus) {
  let [text, note] = ["This page cannot reach the gateway", "Either this device's connection or the gateway is down."];
  if (httpStatus) [text, note] = ["The gateway sends no report", `It answers with HTTP status ${httpStatus}.`];
  else if (!navigator.onLine) [text, note] = ["This device is offline", "The page updates when it reconnects."];
  const age = hasReport ? ` The last report is ${formatAge(performance.now() - reportTimeMs)} old.` : "";
  renderSummary(text, "unknown", note + age);
  document.body.className = "outdated";
}

async function pollReport() {
  let httpStatus;
  // Hides a late report while the request is still pending.
  const hideTimer = setTimeout(hideReport, maxReportDelayMs);
  try {
    const response = await fetch("status.json", { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) {
      httpStatus = response.status;
      throw new Error(`HTTP status ${httpStatus}`);
    }
    const report = await response.json();
    renderReport(report);
    [hasReport, reportTimeMs] = [true, performance.now()];
    maxReportDelayMs = MAX_REPORT_AGE_EPOCHS * report.epoch_ms;
    document.body.className = "";
  } catch {
    hideReport(httpStatus);
  }
  clearTimeout(hideTimer);
  setTimeout(pollReport, POLL_INTERVAL_MS);
}

pollReport();
