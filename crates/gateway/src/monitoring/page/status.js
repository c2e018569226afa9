// Renders status.json, and polls it for as long as the page is open.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
// A gateway needs up to one epoch for a report, which may then be one epoch old.
const MAX_REPORT_AGE_EPOCHS = 2;

let reportTimeMs = performance.now();
let maxReportAgeMs = REQUEST_TIMEOUT_MS;

const formatCount = (count) => count.toLocaleString("en-US");
const formatRate = (rate) => rate.toLocaleString("en-US", rate < 10 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: rate < 100 ? 1 : 0 });
const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(2)} s`;
// Amounts are decimal strings that can exceed the precision of a number.
const formatAmount = (amount) => amount.replace(/\B(?=(\d{3})+\.)/g, ",");

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

function setText(id, text) {
  const element = document.getElementById(id);
  // An unchanged live region must not be announced again.
  if (element.textContent !== text) element.textContent = text;
  return element;
}

function setFigure(id, value, detail) {
  setText(`${id}-detail`, detail);
  return setText(id, value);
}

function createChainCard(chain) {
  const nodes = chain.nodes.map((state, index) => {
    const node = createElement("i", `node ${state}`);
    node.role = "img";
    node.title = `node ${index}: ${state.replace("_", " ")}`;
    return node;
  });
  const details = [`height ${formatCount(chain.height)}`, `${formatSeconds(chain.block_age_ms)} old`];
  if (chain.chain.startsWith("shard")) details.push(`${formatRate(chain.transactions_per_second)}/s`);
  const health = createElement("span", chain.health, `${chain.health}, ${chain.voting_count}/${nodes.length} voting`);
  const card = createElement(
    "article",
    "chain",
    createElement("div", "title", createElement("h3", "", chain.chain), health),
    createElement("div", "nodes", ...nodes),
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

function summarizeHealth({ chains, supply, problems, gateway }) {
  const countChains = (health) => chains.filter((chain) => chain.health === health).length;
  const isCritical = (problem) => problem.severity === "critical";
  if (supply?.is_conserved === false) return ["The supply check failed", "stalled"];
  if (chains.every((chain) => chain.nodes.every((state) => state === "unreachable"))) return ["This gateway reaches no node", "stalled"];
  if (countChains("stalled") === 0) {
    if (problems.some(isCritical)) return ["The network has a critical problem", "stalled"];
    if (gateway.problems.some(isCritical)) return ["This gateway has a critical problem", "stalled"];
  }
  const health = ["stalled", "degraded"].find(countChains) ?? "healthy";
  return [`${countChains(health)} of ${chains.length} chains ${health}`, health];
}

function renderSummary(report) {
  const [text, className] = summarizeHealth(report);
  const scope = report.chains.length < report.chain_count ? `; this gateway follows ${report.chains.length} of ${report.chain_count} chains` : "";
  setText("summary", text + scope).className = className;
}

function renderProblems({ problems, gateway }) {
  const createItem = (prefix) => (problem) =>
    createElement("li", problem.severity === "critical" ? "stalled" : "degraded", prefix + problem.detail);
  const items = [...problems.map(createItem("")), ...gateway.problems.map(createItem("This gateway: "))];
  document.getElementById("problems").replaceChildren(...items);
}

function renderFigures({ chains, batches, supply, settlement_latency: latency, transactions_per_second, window_ms }) {
  const period = `last ${Math.round(window_ms / 1000)} s`;
  const transactionCount = chains.reduce((count, chain) => count + chain.transaction_count, 0);
  setFigure("throughput", `${formatRate(transactions_per_second)}/s`, `transactions, ${period}\n${formatCount(transactionCount)} seen by this gateway`);
  setFigure(
    "latency",
    latency ? formatSeconds(latency.p99_ms) : "no data",
    latency ? `p99, ${period}\nmedian ${formatSeconds(latency.p50_ms)}\nfrom burn to mint` : `no batch was minted in the ${period}`,
  );
  const stages = ["certification", "decision", "mint"].map((stage) => [stage, batches[`awaiting_${stage}`]]);
  setFigure(
    "batches",
    formatCount(stages.reduce((total, [, count]) => total + count, 0)),
    stages.map(([stage, count]) => `${formatCount(count)} awaiting ${stage}`).join("\n"),
  );
  setFigure("refunds", formatCount(batches.refunded_total), `excluded a lagging shard,\nas seen by this gateway\n${formatCount(batches.decided_total)} decided since genesis`);
  if (!supply) {
    setFigure("supply", "no data", "no root block yet").className = "value";
    return;
  }
  const amounts = `${formatAmount(supply.clear_total)} clear\n${formatAmount(supply.private_total)} private\n${formatAmount(supply.genesis_supply)} at genesis`;
  setFigure("supply", supply.is_conserved ? "conserved" : "violated", amounts).className = `value ${supply.is_conserved ? "healthy" : "stalled"}`;
}

function renderReport(report) {
  setText("network-name", report.network_name);
  setText("network", `${report.network_kind} network ${report.network_id} · epoch ${formatSeconds(report.epoch_ms)}`);
  renderSummary(report);
  renderProblems(report);
  renderFigures(report);
  const root = report.chains.find((chain) => chain.parent === null);
  document.getElementById("hierarchy").replaceChildren(createSubtree(root, report.chains));
}

function hideReport() {
  const ageSeconds = Math.round((performance.now() - reportTimeMs) / 1000);
  setText("summary", `The gateway does not answer; its last report is ${ageSeconds} s old`).className = "stalled";
  document.body.className = "outdated";
}

async function pollReport() {
  try {
    const response = await fetch("status.json", { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const report = await response.json();
    renderReport(report);
    reportTimeMs = performance.now();
    maxReportAgeMs = POLL_INTERVAL_MS + MAX_REPORT_AGE_EPOCHS * report.epoch_ms;
    document.body.className = "";
  } catch {
    hideReport();
  }
  setTimeout(pollReport, POLL_INTERVAL_MS);
}

setInterval(() => performance.now() - reportTimeMs > maxReportAgeMs && hideReport(), POLL_INTERVAL_MS);
pollReport();
