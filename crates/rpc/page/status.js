// Once a second, asks the node that served the page for every node's status and metrics, and shows
// what changed since the last time. Any node will do, so the page works behind a load balancer.

const PERIOD_MS = 1000;
const HISTORY_MS = 60_000;
const TIMEOUT_MS = 3000;
const RECEIPTS = "forewarn_receipt_seconds";
const HINT_KEYS = "forewarn_hint_keys_total";

const history = [];
let members = [];
let previous = new Map();

/** The reports of the nodes that answer, by id. The first is that of the node that was asked. */
async function fetchReports() {
  const calls = [null, ...members].map((node, id) => ({
    jsonrpc: "2.0",
    id,
    method: "forewarn_report",
    params: [node],
  }));
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const response = await fetch(".", { method: "POST", body: JSON.stringify(calls), signal });
  const reports = (await response.json())
    .filter((reply) => reply.result)
    .map(({ result }) => ({
      ...result.status,
      series: parseMetrics(result.metrics),
      seconds: result.uptimeMillis / 1000,
    }));
  if (reports.length === 0) throw new Error("no node reported");
  return new Map(reports.map((report) => [report.id, report]));
}

function parseMetrics(text) {
  return [...text.matchAll(/^(\w+)(?:\{(.*)\})? (\S+)$/gm)].map(([, name, labels = "", value]) => ({
    name,
    labels: Object.fromEntries([...labels.matchAll(/(\w+)="([^"]*)"/g)].map(([, ...pair]) => pair)),
    value: Number(value),
  }));
}

/** The sum of a node's series of this name that have these labels. */
function total(node, name, labels = {}) {
  const wanted = (series) =>
    series.name === name && Object.keys(labels).every((key) => series.labels[key] === `${labels[key]}`);
  return node ? sum(node.series.filter(wanted).map((series) => series.value)) : NaN;
}

/** How fast `read` grows on a node, per second. Not a number after a restart, or at first. */
function growth(node, read) {
  const before = previous.get(node?.id);
  if (!before || node.seconds <= before.seconds) return NaN;
  return (read(node) - read(before)) / (node.seconds - before.seconds);
}

const sum = (numbers) => numbers.reduce((a, b) => a + (b || 0), 0);
const rate = (node, name, labels) => growth(node, (report) => total(report, name, labels));

/** A quantile of the receipts since the last poll, in ms, interpolated within its bucket. */
function receiptMs(nodes, quantile) {
  const upTo = (le) => sum(nodes.map((node) => rate(node, `${RECEIPTS}_bucket`, { le })));
  const rank = quantile * upTo("+Inf");
  let [low, below] = [0, 0];
  for (const { name, labels } of rank > 0 ? nodes[0].series : []) {
    if (name !== `${RECEIPTS}_bucket`) continue;
    const [high, count] = [labels.le === "+Inf" ? low : Number(labels.le), upTo(labels.le)];
    if (count >= rank) return 1000 * (low + ((high - low) * (rank - below)) / (count - below));
    [low, below] = [high, count];
  }
  return NaN;
}

function cacheHits(node) {
  const hits = rate(node, "forewarn_cache_hits_total");
  return hits / (hits + rate(node, "forewarn_cache_misses_total"));
}

/** What became of the keys that these followers hinted. The leader's own guesses are "self"'s. */
function hints(leader, followers) {
  const [used, wasted, ignored] = ["used", "wasted", "ignored"].map((outcome) =>
    followers.reduce((keys, follower) => keys + rate(leader, HINT_KEYS, { follower, outcome }), 0),
  );
  return { used, wasted, ignored, all: used + wasted + ignored };
}

const format = (number, unit = "", digits = 0) =>
  Number.isFinite(number)
    ? number.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits }) + unit
    : "–";
const percent = (share, digits = 0) => format(100 * share, "%", digits);
const ms = (time) => format(time, " ms", time < 100 ? 1 : 0);

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function bar(...parts) {
  const part = ([className, share]) =>
    Object.assign(element("i", className), { style: `width: ${100 * (share || 0)}%` });
  return element("span", "bar", ...parts.map(part));
}

function showTile(id, value, note) {
  document.querySelector(`#${id} .value`).textContent = value;
  document.querySelector(`#${id} .note`).textContent = note;
}

function showSummary(className, text) {
  Object.assign(document.getElementById("summary"), { className, textContent: text });
}

function showChart(id, field) {
  const svg = document.getElementById(id);
  const [left, right, top, bottom] = [52, svg.clientWidth - 4, 8, svg.clientHeight - 20];
  const peak = Math.max(10, ...history.map((point) => point[field] || 0));
  const step = 10 ** Math.floor(Math.log10(peak));
  const ceiling = step * [1, 2, 3, 4, 6, 8, 10].find((multiple) => multiple * step >= peak);
  const x = (time) => right - ((right - left) * (history.at(-1).time - time)) / HISTORY_MS;
  const y = (value) => bottom - ((bottom - top) * value) / ceiling;
  const path = history.map((point, index) => {
    const pen = Number.isFinite(history[index - 1]?.[field]) ? "L" : "M";
    return Number.isFinite(point[field]) ? `${pen}${x(point.time)},${y(point[field])}` : "";
  });
  const grid = [0, ceiling / 2, ceiling].map(
    (value) => `<line x1="${left}" x2="${right}" y1="${y(value)}" y2="${y(value)}"/>
      <text x="${left - 6}" y="${y(value) + 4}" text-anchor="end">${format(value)}</text>`,
  );
  svg.innerHTML = `${grid.join("")}<path d="${path.join("")}"/>
    <text x="${left}" y="${bottom + 16}">a minute ago</text>
    <text x="${right}" y="${bottom + 16}" text-anchor="end">now</text>`;
}

const isGrave = ({ effect }) => !["warning", "unfit-to-lead"].includes(effect);

function alarmLine(alarm) {
  const text = `${alarm.code} since ${new Date(alarm.since).toLocaleString()}: ${alarm.detail}`;
  return element("div", `alarm ${isGrave(alarm) ? "bad" : "warn"}`, text);
}

function row(id, node, leader) {
  const role = node?.role ?? "unreachable";
  const look = { leader: "leader", follower: "", recovering: "warn" }[role] ?? "bad";
  // The leader knows what a node has not received, and the node what it has not applied.
  const lags = [leader?.nodes.find((seen) => seen.id === id)?.lag, node?.lag];
  const load = total(node, "forewarn_disk_load");
  const { used, wasted, ignored, all } = hints(leader, id === leader?.id ? [id, "self"] : [id]);
  const cells = [
    [`${id}`],
    [element("span", look, role), ...(node?.alarms ?? []).map(alarmLine)],
    [format(node?.head)],
    [format(Math.max(...lags.filter(Number.isFinite)))],
    [format(rate(node, `${RECEIPTS}_count`))],
    [ms(receiptMs([node], 0.99))],
    [percent(cacheHits(node), 1)],
    [percent(load), bar([load > 0.9 ? "bad" : "load", load])],
    [format(used)],
    [format(wasted)],
    [format(ignored)],
    [percent(used / all), bar(["good", used / all], ["warn", wasted / all])],
  ];
  return element("tr", "", ...cells.map((children) => element("td", "", ...children)));
}

function show(reports) {
  const nodes = [...reports.values()];
  // A deposed leader may not know it yet.
  const [leader] = nodes.filter((node) => node.role === "leader").sort((a, b) => b.term - a.term);
  const named = leader?.nodes.map(({ id }) => id) ?? [...members, nodes[0].leader];
  members = [...new Set([...named, nodes[0].id])].filter(Number.isInteger).sort((a, b) => a - b);

  const front = leader ?? nodes[0];
  const payments = rate(front, "forewarn_transactions_applied_total");
  const reverted = rate(front, "forewarn_transactions_reverted_total");
  const reverting = reverted > payments / 2 ? " · Most payments are reverting" : "";
  const serving = nodes.filter((it) => it.role !== "recovering" && !it.alarms.some(isGrave)).length;
  const alarms = nodes.flatMap((node) => node.alarms);
  const codes = [...new Set(alarms.map(({ code }) => code))].join(", ");
  const count = `${serving} of ${members.length} nodes serving${codes && ` · Alarms: ${codes}`}${reverting}`;
  if (!leader) showSummary("bad", `No leader · ${count}`);
  else {
    const look = alarms.some(isGrave) ? "bad" : codes || reverting || serving < members.length ? "warn" : "good";
    showSummary(look, `Node ${leader.id} leads in term ${leader.term} · ${count}`);
  }
  document.getElementById("via").textContent = `via node ${nodes[0].id} ·`;

  const latency = receiptMs(nodes, 0.99);
  const refused = sum(nodes.map((node) => rate(node, "forewarn_refusals_total")));
  // Where programs give the keys, a hint has only witnesses, so keys alone would show nothing.
  const late = rate(leader, "forewarn_hints_late_total") / rate(leader, "forewarn_jobs_total");
  const { wasted } = hints(leader, members);
  showTile("payments", format(payments), `${format(reverted)} reverted, ${format(refused)} refused`);
  showTile("latency", ms(latency), `median ${ms(receiptMs(nodes, 0.5))}`);
  showTile("head", format(front.head), `${format(growth(front, ({ head }) => head))} blocks a second`);
  const cached = format(total(leader, "forewarn_cache_bytes") / 2 ** 20, " MiB");
  showTile("cache", percent(cacheHits(leader), 1), `${cached} cached`);
  showTile("hints", percent(1 - Math.min(late, 1), 1), `${format(wasted)} keys wasted a second`);
  const operations = format(rate(leader, "forewarn_disk_operations_total"));
  showTile("disk", percent(total(leader, "forewarn_disk_load")), `${operations} IOPS`);

  const time = performance.now();
  history.push({ time, payments, latency });
  while (time - history[0].time > HISTORY_MS) history.shift();
  showChart("payments-chart", "payments");
  showChart("latency-chart", "latency");
  document.getElementById("nodes").replaceChildren(...members.map((id) => row(id, reports.get(id), leader)));
  previous = reports;
}

async function poll() {
  const known = members.length;
  const reports = await fetchReports().catch((error) => {
    showSummary("bad", `This node does not answer (${error.message}); retrying`);
  });
  document.body.classList.toggle("stale", !reports);
  if (reports) show(reports);
  // A node names the leader and the leader names the rest, so ask again at once while learning.
  setTimeout(poll, members.length > known ? 0 : PERIOD_MS);
}

poll();
