#!/usr/bin/env node
// Times each reading method on a running node, through each interface, and prints a Markdown table.
//
//   node scripts/time-api.mjs URL [SAMPLES]
//
// The arguments of the calls come from transactions drawn evenly from the whole chain, anew for each interface.
// The node's CPU and disk reads for a call come from its metrics, so nobody else should use it.
// It needs `npm ci --prefix tests/clients`.

import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import { createRequire } from "node:module";

const WebSocket = createRequire(new URL("../tests/clients/", import.meta.url))("ws");
const [url, count = 200] = process.argv.slice(2);
const agent = new http.Agent({ keepAlive: true });
const hex = (number) => `0x${number.toString(16)}`;
const REVERTED = 3;

const socket = new WebSocket(url.replace("http", "ws"));
await once(socket, "open");

async function post(body) {
  const [response] = await once(http.request(url, { method: "POST", agent }).end(body), "response");
  return Buffer.concat(await response.toArray());
}

async function frame(body) {
  socket.send(body);
  return (await once(socket, "message"))[0];
}

const INTERFACES = { HTTP: [post, 1], WebSocket: [frame, 1], "Batch of 16": [post, 16] };

/** Sends one request, with a call for each list of parameters. */
async function timed(send, method, lists) {
  const calls = lists.map((params, id) => ({ jsonrpc: "2.0", id, method, params }));
  const [body, start] = [JSON.stringify(calls.length > 1 ? calls : calls[0]), performance.now()];
  const text = await send(body);
  const [ms, replies] = [performance.now() - start, [JSON.parse(text)].flat()];
  const failure = replies.find(({ error }) => error && error.code !== REVERTED);
  if (failure) throw new Error(`${method}: ${failure.error.message}`);
  return { ms, result: replies[0].result };
}

/** The µs that the node's threads for clients have used, and their disk operations. */
async function used() {
  const metrics = await (await fetch(`${url}/metrics`)).text();
  return [
    /^forewarn_cpu_microseconds_total\{thread="(?:api|rpc-.*|client-reads|ended)"\} (\d+)/gm,
    /^forewarn_disk_operations_total\{priority="query"\} (\d+)/gm,
  ].map((lines) => Array.from(metrics.matchAll(lines)).reduce((sum, [, value]) => sum + Number(value), 0));
}

const ask = async (method, ...params) => (await timed(post, method, [params])).result;
const hashesIn = async (number) => (await ask("eth_getBlockByNumber", hex(number), false)).transactions;
// An idle chain ends in empty blocks.
let head = Number(await ask("eth_blockNumber"));
while (head > 0 && !(await hashesIn(head)).length) head--;
if (!head) throw new Error("the chain has no transactions to sample");

const samples = [];
let transactions = 0;
while (samples.length < count * Object.keys(INTERFACES).length) {
  const number = randomInt(head) + 1;
  const {
    hash: blockHash,
    transactions: hashes,
    timestampMillis,
  } = await ask("eth_getBlockByNumber", hex(number), false);
  if (!hashes.length) continue;
  const hash = hashes[randomInt(hashes.length)];
  const { from, to, input, value, nonce } = await ask("eth_getTransactionByHash", hash);
  const raw = await ask("eth_getRawTransactionByHash", hash);
  const { logs } = await ask("eth_getTransactionReceipt", hash);
  const topic = `0x${from.slice(2).padStart(64, "0")}`;
  const position = Math.max(1, logs[0]?.topics.indexOf(topic) ?? 1);
  const wallet = { address: logs[0]?.address, topics: [...Array(position).fill(null), topic] };
  const [time, call] = [Number(timestampMillis), { from, to, input, value }];
  samples.push({ number, block: hex(number), blockHash, hash, from, to, nonce, raw, time, wallet, call });
  transactions += hashes.length;
}

const before = ({ number }) => hex(number - 1);
const unknown = () => `0x${randomBytes(32).toString("hex")}`;
const newest = (await hashesIn(head))[0];
const filter = await ask("eth_newBlockFilter");
const cases = [
  ["eth_chainId", "", () => []],
  ["eth_blockNumber", "", () => []],
  ["eth_feeHistory", "10 newest blocks", () => [10, "latest", [20]]],
  ["eth_getBalance", "`latest`", ({ from }) => [from, "latest"]],
  ["eth_getBalance", "any block", (sample) => [sample.from, before(sample)]],
  ["eth_getTransactionCount", "`pending`", ({ from }) => [from, "pending"]],
  ["eth_getCode", "", ({ to, from }) => [to ?? from, "latest"]],
  ["eth_getStorageAt", "cold", ({ to, from }) => [to ?? from, unknown(), "latest"]],
  ["eth_getTransactionReceipt", "recent", () => [newest]],
  ["eth_getTransactionReceipt", "any", ({ hash }) => [hash]],
  ["eth_getTransactionReceipt", "unknown", () => [unknown()]],
  ["eth_getTransactionByHash", "any", ({ hash }) => [hash]],
  ["eth_getBlockByNumber", "any, hashes", ({ block }) => [block, false]],
  ["eth_getBlockByHash", "any, whole", ({ blockHash }) => [blockHash, true]],
  ["eth_getBlockReceipts", "any", ({ block }) => [block]],
  ["eth_getLogs", "any one block", ({ block }) => [{ fromBlock: block, toBlock: block }]],
  ["eth_getLogs", "one wallet, whole chain", ({ wallet }) => [{ ...wallet, fromBlock: "earliest" }]],
  ["eth_getFilterChanges", "", () => [filter]],
  ["eth_call", "a payment, `latest`", ({ call }) => [call, "latest"]],
  ["eth_call", "a payment, any block", (sample) => [sample.call, before(sample)]],
  ["eth_estimateGas", "a payment", ({ call }) => [call]],
  ["eth_createAccessList", "a payment", ({ call }) => [call]],
  ["eth_simulateV1", "a payment", ({ call }) => [{ blockStateCalls: [{ calls: [call] }] }]],
  ["forewarn_transactionStatus", "any", ({ raw }) => [raw]],
  ["eth_getTransactionBySenderAndNonce", "any", ({ from, nonce }) => [from, nonce]],
  ["forewarn_getBlockByTime", "any", ({ time }) => [time]],
  ["forewarn_getTransfers", "a wallet's last 50", ({ from }) => [{ account: from, limit: 50 }]],
  ["forewarn_getLogs", "a wallet's last 50", ({ wallet }) => [{ ...wallet, limit: 50, order: "desc" }]],
  ["debug_traceTransaction", "any, `callTracer`", ({ hash }) => [hash, { tracer: "callTracer" }]],
];

console.log(`${head} blocks; ${Math.round(transactions / samples.length)} transactions in a sampled block\n`);
const columns = ["Method", "Case", ...Object.keys(INTERFACES), "CPU, µs", "Disk reads"];
console.log(`Median/p95 in ms\n\n| ${columns.join(" | ")} |\n|${"---|".repeat(columns.length)}`);
for (const [method, name, params] of cases) {
  const [unused, cells, start] = [[...samples], [], await used()];
  for (const [send, calls] of Object.values(INTERFACES)) {
    const [own, times] = [unused.splice(0, count), []];
    while (own.length) times.push((await timed(send, method, own.splice(0, calls).map(params))).ms);
    times.sort((a, b) => a - b);
    cells.push([0.5, 0.95].map((share) => times[Math.floor(share * times.length)].toFixed(1)).join("/"));
  }
  const [micros, reads] = (await used()).map((total, at) => (total - start[at]) / samples.length);
  cells.push(String(10 * Math.round(micros / 10)), reads.toFixed(1));
  console.log(`| \`${method}\` | ${name} | ${cells.join(" | ")} |`);
}
socket.close();
agent.destroy();
