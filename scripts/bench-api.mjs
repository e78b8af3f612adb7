#!/usr/bin/env node
// What the API costs, on a new five-node cluster with the io2 disk. `forewarn bench` checks every payment.
//
//   node scripts/bench-api.mjs FOREWARN RUN...
//
// open, keys, deadlines: a payment's CPU on all nodes together. `keys` closes the cluster and gives the
//   client quotas, and `deadlines` also gives each payment one. Alternate them, at least three times.
// small, large: each reading method's time through each interface, on a closed cluster that has restarted.

import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { startDevnet } from "../tests/clients/support/devnet.mjs";
import { roles, until } from "../tests/clients/support/rpc.mjs";
import { run } from "../tests/clients/support/run.mjs";

const BUSY = { size: "400MB", wallets: 100_000, cache: "64MiB", rate: 20_000, seconds: 25 };
const RUNS = {
  open: { ...BUSY, isOpen: true },
  keys: BUSY,
  deadlines: { ...BUSY, flags: ["--deadlines"] },
  small: { size: "200MB", wallets: 50_000, cache: "16MiB", rate: 200, seconds: 5, timesReads: true },
  large: { size: "4GB", wallets: 500_000, cache: "200MiB", rate: 25_000, seconds: 38, timesReads: true },
};

const [forewarn, ...names] = process.argv.slice(2);
if (!names.length || names.some((name) => !RUNS[name])) throw new Error(`name runs from: ${Object.keys(RUNS)}`);
const TICK_US = 1e6 / Number(execFileSync("getconf", ["CLK_TCK"]));

function cpuMicros({ pid }) {
  const fields = readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
  return TICK_US * (Number(fields[11]) + Number(fields[12]));
}

/** CPU for each payment while the chain grows from `first` payments to `last`, which leaves out the start and the check. */
async function cpuEach(nodes, url, first, last) {
  const reach = async (count) => {
    const payments = await until(`${count} payments`, async () => {
      await sleep(200);
      const metrics = await (await fetch(`${url}/metrics`)).text();
      const applied = Number(metrics.match(/^forewarn_transactions_applied_total (\d+)/m)[1]);
      return applied >= count && applied;
    });
    return { payments, micros: nodes.reduce((sum, node) => sum + cpuMicros(node), 0) };
  };
  const [start, end] = [await reach(first), await reach(last)];
  return (end.micros - start.micros) / (end.payments - start.payments);
}

async function measure(scratch, { size, wallets, cache, rate, seconds, flags = [], isOpen, timesReads }) {
  const [dir, state] = [join(scratch, "cluster"), ["--workload", "checkout", "--size", size, "--wallets", wallets]];
  await run(forewarn, ["bench", ...state, "--write-genesis", scratch]);
  const genesis = ["--genesis", join(scratch, "genesis.json"), "--state", join(scratch, "state.jsonl")];
  const settings = ["--cache", cache, "--disk", "io2"];
  let cluster = await startDevnet(forewarn, dir, [...settings, ...genesis]);
  try {
    let path = "";
    if (!isOpen) {
      const quotas = ["--payments-per-second", 2 * rate, "--reads-per-second", 10_000_000];
      path = `/${await run(forewarn, ["add-client", "bank", "--dir", dir, "--role", "pay,read,monitor", ...quotas])}`;
      await run(forewarn, ["set-access", "--dir", dir, "--closed"]);
    }
    const followers = async () => (await roles(cluster.nodes, path)).followers.map((node) => node.rpc + path);
    const [urls, total] = [await followers(), rate * seconds];
    const load = run(forewarn, [
      "bench",
      ...state,
      "--rate",
      rate,
      "--seconds",
      seconds,
      "--endpoints",
      urls,
      ...flags,
    ]);
    if (!timesReads) {
      const [micros] = await Promise.all([cpuEach(cluster.nodes, urls[0], total / 4, total), load]);
      return `${micros.toFixed(1)} µs of CPU a payment`;
    }
    await load;
    await cluster.stop();
    cluster = await startDevnet(forewarn, dir, settings);
    const timer = fileURLToPath(new URL("time-api.mjs", import.meta.url));
    return await run(process.execPath, [timer, (await followers())[0], 96]);
  } finally {
    await cluster.stop();
  }
}

for (const name of names) {
  const scratch = mkdtempSync(join(tmpdir(), "forewarn-bench-api-"));
  console.log(`${name}: ${await measure(scratch, RUNS[name]).finally(() => rmSync(scratch, { recursive: true }))}`);
}
