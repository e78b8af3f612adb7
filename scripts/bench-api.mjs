#!/usr/bin/env node
// What the API costs, on a new five-node cluster with the io2 disk. `forewarn bench` checks every payment.
//
//   node scripts/bench-api.mjs FOREWARN RUN[:RATE[:SECONDS]]...
//
// open, keys, deadlines: a payment's CPU on all nodes together. `keys` closes the cluster and gives the
//   client quotas, and `deadlines` also gives each payment one. Alternate them, at least three times.
// export, export-logs: how soon `export --follow` reaches the head from ten seconds behind, under load.
// pages, many-pages: 2,000 and 10,000 pages of statements a second at one node, under load, with a 50 MB cache.
// wallets: 16,000 subscriptions at one node, under load.
// alone, statuses, scans, subscriptions: one client's payments, statements and feeds, while another
//   does nothing, or floods the same node so.
// small, large: each reading method's time through each interface, and then those of keys, deadlines and
//   feeds, on a closed cluster that has restarted.
//
// With CORES_EACH set, each node is kept to so many cores of its own, and the clients to the rest.

import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { cpus, tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { startDevnet } from "../tests/clients/support/devnet.mjs";
import { roles, rpc, until } from "../tests/clients/support/rpc.mjs";
import { run } from "../tests/clients/support/run.mjs";
import * as neighbours from "./neighbours.mjs";

/** The first account of the built-in genesis, and its key. */
const PAYER = "0xf39Fd6e51aad88F6F4ce6aB8827279cffFb92266";
const SECRET = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

const BUSY = { size: "400MB", wallets: 100_000, cache: "64MiB", rate: 20_000, seconds: 25, beside: cpuEach };
const READ = { ...BUSY, cache: "50MB", beside: undefined, isReported: true };
const SHARED = { ...READ, seconds: 12, flags: ["--statements", 2000, "--subscribers", 2000, "--warm-up", 8] };
const RUNS = {
  open: { ...BUSY, isOpen: true },
  keys: BUSY,
  deadlines: { ...BUSY, flags: ["--deadlines"] },
  export: { ...BUSY, seconds: 40, beside: catchUp([], /"number":"(0x\w+)"/) },
  "export-logs": { ...BUSY, seconds: 40, beside: catchUp(["--logs"], /"blockNumber":"(0x\w+)"/) },
  pages: { ...READ, seconds: 60, flags: ["--statements", 2000] },
  "many-pages": { ...READ, seconds: 60, flags: ["--statements", 10_000] },
  wallets: { ...READ, flags: ["--subscribers", 16_000] },
  alone: SHARED,
  ...Object.fromEntries(
    Object.entries(neighbours).map(([name, flood]) => [name, { ...SHARED, beside: asOther(flood) }]),
  ),
  small: { size: "200MB", wallets: 50_000, cache: "16MiB", rate: 200, seconds: 5 },
  large: { size: "2GB", wallets: 500_000, cache: "100MiB", rate: 20_000, seconds: 48 },
};

const [forewarn, ...names] = process.argv.slice(2);
const chosen = names.map((name) => name.split(":"));
if (!names.length || chosen.some(([name]) => !RUNS[name])) throw new Error(`name runs from: ${Object.keys(RUNS)}`);
const TICK_US = 1e6 / Number(execFileSync("getconf", ["CLK_TCK"]));

const script = (name, ...args) => run(process.execPath, [fileURLToPath(new URL(name, import.meta.url)), ...args]);

function cpuMicros({ pid }) {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return TICK_US * (Number(fields[11]) + Number(fields[12]));
}

/** Waits for the chain to have `count` payments, and gives how many it has. */
function reach(url, count) {
  return until(`${count} payments`, async () => {
    await sleep(200);
    const metrics = await (await fetch(`${url}/metrics`)).text();
    const applied = Number(metrics.match(/^forewarn_transactions_applied_total (\d+)/m)[1]);
    return applied >= count && applied;
  });
}

/** Over the middle of the load, which leaves out its start and its check. */
async function cpuEach({ nodes, url, rate, seconds }) {
  const at = async (share) => [
    await reach(url, share * rate * seconds),
    nodes.reduce((sum, node) => sum + cpuMicros(node), 0),
  ];
  const [[first, start], [last, end]] = [await at(0.25), await at(0.9)];
  return `${((end - start) / (last - first)).toFixed(1)} µs of CPU a payment`;
}

/** `number` finds a block's number in the export's text. */
function catchUp(flags, number) {
  return async ({ url, rate }) => {
    const [first, began] = [await reach(url, 10 * rate), performance.now()];
    const command = ["export", "--rpc", url, "--follow", ...flags];
    const child = spawn(forewarn, command, { stdio: ["ignore", "pipe", "ignore"] });
    let exported = 0;
    child.stdout.on("data", (chunk) => {
      exported = Number(chunk.latin1Slice().match(number)?.[1] ?? exported);
    });
    try {
      await until("the export", async () => Number(await rpc(url, "eth_blockNumber")) <= exported + 25);
      const [seconds, last] = [(performance.now() - began) / 1000, await reach(url, 0)];
      const [own, chains] = [last, last - first].map((payments) => Math.round(payments / seconds));
      return `within 25 blocks after ${seconds.toFixed(1)} s, at ${own} payments a second to the chain's ${chains}`;
    } finally {
      child.kill();
    }
  };
}

function asOther(flood) {
  return async ({ dir, url, rate, seconds }) => {
    const key = await run(forewarn, ["add-client", "other", "--dir", dir, "--role", "read"]);
    await reach(url, 4 * rate);
    const end = Date.now() + 1000 * (seconds + 4);
    return `beside ${await flood(new URL(`/${key}`, url).href, () => Date.now() < end)}`;
  };
}

function pin(nodes, each) {
  const keep = (pid, first, end) => execFileSync("taskset", ["-apc", `${first}-${end - 1}`, String(pid)]);
  for (const [at, { pid }] of nodes.entries()) keep(pid, at * each, (at + 1) * each);
  keep(process.pid, nodes.length * each, cpus().length);
  return () => keep(process.pid, 0, cpus().length);
}

async function measure(scratch, { size, wallets, cache, rate, seconds, flags = [], isOpen, isReported, beside }) {
  const [dir, state] = [join(scratch, "cluster"), ["--workload", "checkout", "--size", size, "--wallets", wallets]];
  await run(forewarn, ["bench", ...state, "--write-genesis", scratch]);
  const genesis = ["--genesis", join(scratch, "genesis.json"), "--state", join(scratch, "state.jsonl")];
  const alloc = { [PAYER]: { balance: "0xffffffffffffffffff" } };
  writeFileSync(genesis[1], JSON.stringify({ ...JSON.parse(readFileSync(genesis[1], "utf8")), alloc }));
  const settings = ["--cache", cache, "--disk", "io2"];
  let cluster = await startDevnet(forewarn, dir, [...settings, ...genesis]);
  const unpin = process.env.CORES_EACH ? pin(cluster.nodes, Number(process.env.CORES_EACH)) : undefined;
  try {
    rmSync(join(scratch, "state.jsonl"));
    let path = "";
    if (!isOpen) {
      const quotas = ["--payments-per-second", 2 * rate, "--reads-per-second", 10_000_000];
      path = `/${await run(forewarn, ["add-client", "bank", "--dir", dir, "--role", "pay,read,monitor", ...quotas])}`;
      await run(forewarn, ["set-access", "--dir", dir, "--closed"]);
    }
    const followers = async () => (await roles(cluster.nodes, path)).followers.map((node) => node.rpc + path);
    const [urls, pace] = [await followers(), ["--rate", rate, "--seconds", seconds]];
    const load = run(forewarn, ["bench", ...state, ...pace, "--endpoints", urls, ...flags]);
    const [found, report] = await Promise.all([
      beside?.({ dir, nodes: cluster.nodes, url: urls[0], rate, seconds }),
      load,
    ]);
    if (isReported) return [found, ...report.match(/^ +(steady|statements|subscribers|CPU|checked).*/gm)].join("\n");
    if (found) return found;
    const payments = await reach(urls[0], 0);
    await cluster.stop();
    cluster = await startDevnet(forewarn, dir, settings);
    const [url] = await followers();
    const methods = await script("time-api.mjs", url, 320);
    return `${payments} payments in ${methods}\n\n${await script("time-features.mjs", forewarn, dir, url, SECRET)}`;
  } finally {
    unpin?.();
    await cluster.stop();
  }
}

for (const [name, rate = RUNS[name].rate, seconds = RUNS[name].seconds] of chosen) {
  const scratch = mkdtempSync(join(tmpdir(), "forewarn-bench-api-"));
  const found = measure(scratch, { ...RUNS[name], rate: Number(rate), seconds: Number(seconds) });
  console.log(`${name}: ${await found.finally(() => rmSync(scratch, { recursive: true }))}`);
}
