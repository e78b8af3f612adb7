// `forewarn bench --client` against what the real libraries send for the same payment.

import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";

import { JsonRpcProvider, Wallet } from "ethers";
import { createWalletClient, keccak256, parseTransaction, publicActions, toHex, http as transport } from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { startDevnet } from "./support/devnet.mjs";
import { roles } from "./support/rpc.mjs";
import { run } from "./support/run.mjs";
import { binary, chain, scratch } from "./support/setting.mjs";

const STATE = "bench --workload transfer --wallets 100 --slots 1000".split(" ");
/** The benchmark's first wallet. */
const KEY = toHex(BigInt(keccak256(toHex("forewarn bench wallets 1"))) >> 1n, { size: 32 });

const files = join(scratch, "bench");
await run(binary, [...STATE, "--write-genesis", files]);
const state = ["--genesis", join(files, "genesis.json"), "--state", join(files, "state.jsonl")];
const devnet = await startDevnet(binary, join(files, "devnet"), state);
const [follower] = (await roles(devnet.nodes)).followers;

/** Each request's calls, with their results. */
let seen = [];
/** Replaces each call's answer. */
let spoil = (_call, answer) => answer;
const proxy = http.createServer(async (request, response) => {
  if (request.method !== "POST") return response.writeHead(404).end();
  const body = await text(request);
  const calls = [JSON.parse(body)].flat();
  seen.push({ calls, isOwn: body.startsWith("[") && calls.length === 1 });
  const headers = { "content-type": "application/json" };
  const answers = [await (await fetch(follower.rpc, { method: "POST", body, headers })).json()].flat();
  for (const [at, call] of calls.entries()) call.result = answers[at].result;
  const given = answers.map((answer, at) => spoil(calls[at], answer));
  response.end(JSON.stringify(body.startsWith("[") ? given : given[0]));
});
await once(proxy.listen(0, "127.0.0.1"), "listening");
const url = `http://127.0.0.1:${proxy.address().port}`;
after(async () => {
  proxy.close().closeAllConnections();
  await devnet.stop();
});

const isFirst = ({ method, params }) => method === "eth_fillTransaction" || params?.[1] === "pending";
const isSend = ({ method }) => method.startsWith("eth_sendRaw");

/** The benchmark's requests, if that seed makes just one payment. Its own questions, before and after, are batches of one. */
async function benchPays(client, seed) {
  seen = [];
  const load = ["--rate", 1, "--seconds", 1, "--warm-up", 0, "--seed", seed, "--client", client];
  const output = await run(binary, [...STATE, ...load, "--endpoints", url]);
  const { offered, receipted } = JSON.parse(output.split("\n").at(-1)).phases[0];
  assert.equal(receipted, offered);
  if (offered !== 1) return undefined;
  const made = seen.filter(({ calls }) => calls[0].method !== "forewarn_status");
  const first = made.findIndex(({ calls }) => calls.some(isFirst));
  const start = made.findLastIndex(({ isOwn, calls }, at) => at < first && (isOwn || calls.length > 3)) + 1;
  const end = made.findIndex(({ isOwn }, at) => at > first && isOwn);
  return made.slice(start, end).map(({ calls }) => calls);
}

const signed = (requests) => parseTransaction(requests.flat().find(isSend).params[0]);

/** A seed whose one payment is of a token, and one whose is of ether. */
const seeds = new Map();
for (let seed = 0; seeds.size < 2; seed++) {
  assert(seed < 100, "no seed makes one payment of each kind");
  const requests = await benchPays("viem", seed);
  if (requests) seeds.set(signed(requests).data ? "token" : "ether", seed);
}

/** What must be equal: each call without its sender, and the signed terms as they follow from the answers. */
function shapes(requests) {
  const answer = (name) => requests.flat().find(({ method }) => method === name)?.result;
  const filled = answer("eth_fillTransaction")?.tx;
  const nonce = BigInt(filled?.nonce ?? answer("eth_getTransactionCount"));
  const gas = BigInt(filled?.gas ?? answer("eth_estimateGas"));
  const fee = BigInt(filled?.maxFeePerGas ?? answer("eth_getBlockByNumber").baseFeePerGas);
  const shape = ({ method, params: [first, ...rest] = [] }) => {
    if (isSend({ method })) {
      const { r: _r, s: _s, v: _v, yParity: _y, ...it } = parseTransaction(first);
      const terms = { gas: it.gas - gas, maxFeePerGas: (1000n * it.maxFeePerGas + fee / 2n) / fee };
      first = { ...it, ...terms, nonce: BigInt(it.nonce) - nonce };
    } else if (first?.from) {
      const own = first.nonce ? { nonce: BigInt(first.nonce) - nonce } : {};
      first = { ...first, ...own, from: first.from.length, to: first.to.toLowerCase() };
    } else if (first?.startsWith("0x")) {
      first = first.length;
    }
    return [method, first, ...rest];
  };
  return requests.map((calls) => calls.map(shape));
}

const viem = createWalletClient({
  account: privateKeyToAccount(KEY),
  chain: { ...chain, id: 7357 },
  transport: transport(url),
}).extend(publicActions);

async function ethersPays(payment) {
  const provider = new JsonRpcProvider(url);
  // Its first question is for the chain's id, once in a provider's life.
  await provider.getNetwork();
  await provider.getBalance(payment.to);
  seen = [];
  await (await new Wallet(KEY, provider).sendTransaction(payment)).wait();
  provider.destroy();
}

const REAL = {
  viem: async (payment) => viem.waitForTransactionReceipt({ hash: await viem.sendTransaction(payment) }),
  "viem-sync": (payment) => viem.sendTransactionSync(payment),
  "ethers-batched": ethersPays,
  ethers: ethersPays,
};

for (const [client, pay] of Object.entries(REAL)) {
  test(`--client ${client} makes the library's calls, and signs what it would`, async () => {
    for (const seed of seeds.values()) {
      const requests = await benchPays(client, seed);
      const { to, data, value } = signed(requests);
      seen = [];
      await pay({ to, data, value });
      const real = shapes(seen.map(({ calls }) => calls));
      let ours = shapes(requests);
      if (client === "ethers") {
        assert(ours.every((calls) => calls.length === 1));
        const calls = ours.flat();
        // The calls of one step go out together, and arrive in any order.
        ours = real.map((step) => calls.splice(0, step.length).sort());
        assert.deepEqual(calls, []);
        for (const step of real) step.sort();
      }
      assert.deepEqual(ours, real);
    }
  });
}

test("a wrong answer to any of a library's calls fails the run", async () => {
  const wrong = [
    ["viem", "eth_fillTransaction", (it) => ({ ...it, tx: { ...it.tx, nonce: "0x7777" } })],
    ["viem", "eth_fillTransaction", (it) => ({ ...it, tx: { ...it.tx, input: "0x77" } })],
    ["viem", "eth_sendRawTransaction", () => keccak256("0x")],
    ["viem", "eth_getTransactionReceipt", () => null],
    ["ethers", "eth_getTransactionCount", () => "0x7777"],
    ["ethers", "eth_estimateGas", () => "0x7"],
    ["ethers", "eth_chainId", () => "0x7"],
    ["ethers", "eth_gasPrice", () => "0x7"],
    ["ethers", "eth_maxPriorityFeePerGas", () => "0x7"],
    ["ethers", "eth_getBlockByNumber", (it) => ({ ...it, number: "0x7777777" })],
    ["ethers", "eth_blockNumber", () => "0x7777777"],
  ];
  for (const [client, method, change] of wrong) {
    spoil = (call, answer) => {
      if (call.method !== method || !seen.some(({ calls }) => calls.some(isFirst))) return answer;
      spoil = (_call, answer) => answer;
      return { ...answer, result: change(answer.result) };
    };
    await assert.rejects(benchPays(client, seeds.get("token")), /answers were wrong/, method);
  }
});

test("the model catches an estimate that reverts where the payment would not", async () => {
  const fresh = await startDevnet(binary, join(files, "fresh"), state);
  const used = follower.rpc;
  try {
    follower.rpc = (await roles(fresh.nodes)).followers[0].rpc;
    const error = { code: 3, message: "execution reverted" };
    spoil = (call, answer) => (call.method === "eth_fillTransaction" ? { id: answer.id, error } : answer);
    await assert.rejects(benchPays("viem", seeds.get("token")), ({ stdout }) => /estimated to revert/.test(stdout));
  } finally {
    follower.rpc = used;
    await fresh.stop();
  }
});
