// Runs unmodified client libraries against a real cluster, one suite after another.
//
//   node run.mjs FOREWARN_BINARY [SUITE...]
//
// A suite finds the cluster, a funded key, a compiled token, the executable and a scratch folder in
// FOREWARN_CLIENTS, as JSON.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";

import { compileToken } from "./support/compile.mjs";
import { startBalancer, startDevnet } from "./support/devnet.mjs";

/** The first account of the built-in genesis. */
const KEY = "0xac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80";

const node = (file) => [process.execPath, file];
const SUITES = {
  viem: node("viem.test.mjs"),
  ethers: node("ethers.test.mjs"),
  bench: node("bench.test.mjs"),
  web3js: node("web3js.test.mjs"),
  listeners: node("listeners.test.mjs"),
  subsquid: node("subsquid.test.mjs"),
  retries: node("retries.test.mjs"),
  web3: ["python3", "-m", "unittest", "--verbose", "test_web3"],
  alloy: ["cargo", "test", "--workspace", "--locked", "--test", "alloy", "--", "--ignored"],
  cast: node("cast.test.mjs"),
  schemas: node("schemas.test.mjs"),
  reports: node("reports.test.mjs"),
  page: node("page.test.mjs"),
  haproxy: node("haproxy.test.mjs"),
  statements: node("statements.test.mjs"),
  keys: node("keys.test.mjs"),
  examples: node("examples.test.mjs"),
  guide: node("guide.test.mjs"),
  tools: node("tools.test.mjs"),
  containers: node("containers.test.mjs"),
  faults: node("faults.test.mjs"),
};

const [binary, ...chosen] = process.argv.slice(2);
const unknown = chosen.find((name) => !SUITES[name]);
if (unknown) throw new Error(`no suite ${unknown}; there are ${Object.keys(SUITES).join(", ")}`);

const token = compileToken();
const dir = mkdtempSync(join(tmpdir(), "forewarn-clients-"));
const { nodes, stop } = await startDevnet(binary, join(dir, "devnet"));
const failed = [];
try {
  const balancer = await startBalancer(nodes);
  const setting = JSON.stringify({
    balancer: balancer.url,
    nodes,
    key: KEY,
    token,
    binary: resolve(binary),
    scratch: dir,
  });
  const env = { ...process.env, FOREWARN_CLIENTS: setting, no_proxy: "127.0.0.1" };
  for (const name of chosen.length ? chosen : Object.keys(SUITES)) {
    console.log(`\n-- ${name}`);
    const [command, ...args] = SUITES[name];
    const suite = spawn(command, args, { cwd: new URL(".", import.meta.url), env, stdio: "inherit" });
    if ((await once(suite, "exit"))[0] !== 0) failed.push(name);
  }
  balancer.stop();
} finally {
  await stop();
}
if (failed.length) {
  console.error(`\nFailed: ${failed.join(", ")}. The nodes' logs are in ${dir}`);
  process.exit(1);
}
rmSync(dir, { recursive: true });
