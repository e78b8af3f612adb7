#!/usr/bin/env node
// Times each reading method on a running node, one call at a time, and prints a Markdown table.
//
//   node scripts/time-api.mjs URL [SAMPLES]
//
// The arguments of the calls come from transactions drawn evenly from the whole chain.

import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import http from "node:http";

const [url, count = 200] = process.argv.slice(2);
const agent = new http.Agent({ keepAlive: true });
const hex = (number) => `0x${number.toString(16)}`;
const REVERTED = 3;

async function timed(method, ...params) {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method, params });
  const [start, chunks] = [performance.now(), []];
  const [response] = await once(http.request(url, { method: "POST", agent }).end(body), "response");
  for await (const chunk of response) chunks.push(chunk);
  const ms = performance.now() - start;
  const { result, error } = JSON.parse(Buffer.concat(chunks));
  if (error && error.code !== REVERTED) throw new Error(`${method}: ${error.message}`);
  return { ms, result };
}

const ask = async (...call) => (await timed(...call)).result;
const hashesIn = async (number) => (await ask("eth_getBlockByNumber", hex(number), false)).transactions;
// An idle chain ends in empty blocks.
let head = Number(await ask("eth_blockNumber"));
while (head > 0 && !(await hashesIn(head)).length) head--;
if (!head) throw new Error("the chain has no transactions to sample");

const samples = [];
let transactions = 0;
while (samples.length < count) {
  const number = randomInt(head) + 1;
  const { hash: blockHash, transactions: hashes } = await ask("eth_getBlockByNumber", hex(number), false);
  if (!hashes.length) continue;
  const hash = hashes[randomInt(hashes.length)];
  const { from, to, input, value } = await ask("eth_getTransactionByHash", hash);
  const { logs } = await ask("eth_getTransactionReceipt", hash);
  const topic = `0x${from.slice(2).padStart(64, "0")}`;
  const position = Math.max(1, logs[0]?.topics.indexOf(topic) ?? 1);
  const wallet = { address: logs[0]?.address, topics: [...Array(position).fill(null), topic] };
  samples.push({ number, block: hex(number), blockHash, hash, from, to, wallet, call: { from, to, input, value } });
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
  ["debug_traceTransaction", "any, `callTracer`", ({ hash }) => [hash, { tracer: "callTracer" }]],
];

console.log(`${head} blocks; ${Math.round(transactions / count)} transactions in a sampled block\n`);
console.log("| Method | Case | Median, ms | p95, ms |\n|---|---|---|---|");
for (const [method, name, params] of cases) {
  const times = [];
  for (const sample of samples) times.push((await timed(method, ...params(sample))).ms);
  times.sort((a, b) => a - b);
  const at = (share) => times[Math.floor(share * times.length)].toFixed(1);
  console.log(`| \`${method}\` | ${name} | ${at(0.5)} | ${at(0.95)} |`);
}
agent.destroy();
