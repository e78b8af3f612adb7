#!/usr/bin/env node
// Times keys, deadlines and feeds on a closed cluster, with viem, and prints a Markdown table.
//
//   node scripts/time-features.mjs FOREWARN DIR URL/KEY PRIVATE_KEY
//
// DIR is the cluster's folder, KEY has every role, and PRIVATE_KEY has ether.
// It needs `npm ci --prefix tests/clients`.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { on, once } from "node:events";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import { rpc, until } from "../tests/clients/support/rpc.mjs";
import { run } from "../tests/clients/support/run.mjs";

const require = createRequire(new URL("../tests/clients/", import.meta.url));
const [WebSocket, { toHex }, { privateKeyToAccount }] = ["ws", "viem", "viem/accounts"].map(require);
const [forewarn, dir, url, secret] = process.argv.slice(2);
const [account, { origin }] = [privateKeyToAccount(secret), new URL(url)];
const ask = (method, ...params) => rpc(url, method, ...params);
const [chainId, gasPrice, head] = await Promise.all(
  ["eth_chainId", "eth_gasPrice", "eth_blockNumber"].map(async (method) => Number(await ask(method))),
);

async function sign(deadline) {
  const accessList = deadline
    ? [{ address: toHex(0x4657, { size: 20 }), storageKeys: [toHex(deadline, { size: 32 })] }]
    : [];
  const nonce = Number(await ask("eth_getTransactionCount", account.address, "pending"));
  const payment = { chainId, to: account.address, value: 1n, gas: 30_000n, gasPrice: BigInt(gasPrice), accessList };
  return Promise.all([nonce, nonce + 1].map((nonce) => account.signTransaction({ ...payment, nonce })));
}

const send = (raw) => ask("eth_sendRawTransactionSync", raw);

async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

/** A log from anywhere in the chain. */
const anyLog = () =>
  until("a log", async () => {
    const logs = (await ask("eth_getBlockReceipts", toHex(randomInt(head)))).flatMap((receipt) => receipt.logs);
    return logs.find(({ topics }) => topics[0].startsWith("0xddf252ad"));
  });

async function withSocket(address, use) {
  const socket = new WebSocket(address.replace("http", "ws"));
  await once(socket, "open");
  return use(socket).finally(() => socket.terminate());
}

/** Gives a function that waits for the next event. */
async function subscribe(socket, filter) {
  const messages = on(socket, "message");
  const next = async () => JSON.parse((await messages.next()).value[0]);
  socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_subscribe", params: ["transfers", filter] }));
  assert.ok((await next()).result);
  return async () => (await next()).params.result;
}

async function withExport(flags, use) {
  const child = spawn(forewarn, ["export", "--rpc", url, "--follow", ...flags]);
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return use(async () => JSON.parse((await lines.next()).value)).finally(() => child.kill());
}

/** A payer's transfers from just before one of them, and that one's transaction. */
async function anyPast() {
  const { topics, blockNumber, transactionHash } = await anyLog();
  const account = `0x${topics[1].slice(26)}`;
  const before = toHex(blockNumber - 1);
  const page = await ask("forewarn_getTransfers", { account, order: "asc", fromBlock: before, toBlock: before });
  return { filter: { account, cursor: page.endCursor }, transactionHash };
}

/** Sends a payment that waits for a missing nonce, and gives how long after its deadline `end` came. */
async function afterDeadline(end) {
  const deadline = Date.now() + randomInt(100, 1100);
  const [, raw] = await sign(deadline);
  const refusal = assert.rejects(send(raw), /transaction expired/);
  await end(raw, refusal);
  const late = Date.now() - deadline;
  return refusal.then(() => late);
}

const CASES = {
  "A wrong key is refused": () => timed(() => assert.rejects(rpc(`${origin}/fwk_0`, "eth_chainId"), { code: 4100 })),
  "`remove-client`, until its socket closes": async () => {
    const key = await run(forewarn, ["add-client", "timed", "--dir", dir, "--role", "read"]);
    return withSocket(`${origin}/${key}`, async (socket) => {
      const closing = timed(() => once(socket, "close"));
      await run(forewarn, ["remove-client", "timed", "--dir", dir]);
      return closing;
    });
  },
  "A payment with a key and a quota": () => sign().then(([raw]) => timed(() => send(raw))),
  "The same with a deadline": () => sign(Date.now() + 60_000).then(([raw]) => timed(() => send(raw))),
  "From a deadline to its refusal": () => afterDeadline((_, refusal) => refusal),
  "From a deadline to `expired`": () =>
    afterDeadline((raw) =>
      until("expired", async () => (await ask("forewarn_transactionStatus", raw)).status === "expired"),
    ),
  "A poll from any cursor": async () => {
    const { filter, transactionHash } = await anyPast();
    const poll = () => ask("forewarn_getTransfers", { ...filter, order: "asc" });
    return timed(async () => assert.equal((await poll()).transfers[0].transactionHash, transactionHash));
  },
  "A subscription from any cursor, to its first event": async () => {
    const { filter, transactionHash } = await anyPast();
    const first = async (socket) => (await (await subscribe(socket, filter))()).transactionHash;
    return withSocket(url, (socket) => timed(async () => assert.equal(await first(socket), transactionHash)));
  },
  "From a send to its notification": () =>
    withSocket(url, async (socket) => {
      const [next, [raw]] = [await subscribe(socket, { account: account.address }), await sign()];
      return (await Promise.all([timed(next), send(raw)]))[0];
    }),
  "`export --follow --logs` from any cursor, to its first line": async () => {
    const { cursor } = (await anyPast()).filter;
    return withExport(["--logs", "--cursor", cursor], timed);
  },
  "From a send to its line of `export --follow`": async () =>
    withExport(["--from", Number(await ask("eth_blockNumber"))], async (next) => {
      const [[raw]] = await Promise.all([sign(), next(), sleep(100)]);
      const line = async () => (await next()).receipts.length || line();
      return (await Promise.all([timed(line), send(raw)]))[0];
    }),
};

console.log("| Of 20 | Median, ms | Slowest |\n|---|---|---|");
for (const [name, time] of Object.entries(CASES)) {
  const times = [];
  while (times.length < 20) times.push(await time());
  times.sort((a, b) => a - b);
  console.log(`| ${name} | ${times[10].toFixed(1)} | ${times[19].toFixed(1)} |`);
}
