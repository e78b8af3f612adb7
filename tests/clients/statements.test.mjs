// The manual's statements and feeds, through the shipped HAProxy configuration, while every node restarts.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { JsonRpcProvider } from "ethers";
import { encodeFunctionData, keccak256, toHex } from "viem";

import { startCluster } from "./support/cluster.mjs";
import { example } from "./support/manual.mjs";
import { until } from "./support/rpc.mjs";
import { binary, chain, connect, deployToken, key, newAccount } from "./support/setting.mjs";

const cluster = await startCluster("statements");
const [client, shop] = [connect(cluster.url), newAccount().address];
const token = await deployToken(client, 10n ** 18n);
const { statement } = await example("statements.md", "statement.mjs");
const { sendAll } = await example("payments.md", "send-all.mjs");
const bank = (await example("payments.md", "with-viem.mjs")).connect(cluster.url, key);

/** The hashes of all payments to the shop. Every other one is of the token. */
const paid = [];
async function pay(count) {
  const data = encodeFunctionData({ ...token, functionName: "transfer", args: [shop, 1n] });
  const kinds = [
    { to: shop, value: 1n, gas: 21_000n },
    { to: token.address, data, gas: 100_000n },
  ];
  const payments = Array.from({ length: count }, (_, at) => kinds[at % 2]);
  const signed = await until("a nonce", () => bank.sign(payments).catch(() => null));
  await sendAll(bank.call, signed);
  paid.push(...signed.map((raw) => keccak256(raw)));
}

async function collect(events) {
  const all = [];
  for await (const event of events) all.push(event);
  return all;
}

const hashes = (events) => events.map((event) => event.transactionHash);
const ofToken = (all) => all.filter((_, at) => at % 2);

test("no page fails, and each statement has every receipted payment once", { timeout: 600_000 }, async (context) => {
  await pay(200);
  const provider = new JsonRpcProvider(cluster.url);
  context.after(() => provider.destroy());
  const statements = [];
  const withViem = async () => {
    const known = paid.length;
    statements.push([known, hashes(await collect(statement(client, shop))).reverse(), (all) => all]);
  };
  const withEthers = async () => {
    const [known, logs] = [paid.length, []];
    for (let cursor; cursor !== null; ) {
      const page = await provider.send("forewarn_getLogs", [{ address: token.address, limit: 30, cursor }]);
      logs.push(...page.logs);
      cursor = page.nextCursor;
    }
    // The first is the mint.
    statements.push([known, hashes(logs.slice(1)), ofToken]);
  };
  const byNonceAndTime = async () => {
    // The token's deployment had nonce 0.
    const nonce = paid.length;
    const found = await provider.send("eth_getTransactionBySenderAndNonce", [client.account.address, toHex(nonce)]);
    assert.equal(found.hash, paid[nonce - 1]);
    const { timestampMillis } = await provider.send("eth_getBlockByNumber", [found.blockNumber, false]);
    const last = await client.request({ method: "forewarn_getBlockByTime", params: [Number(timestampMillis)] });
    assert.equal(last.timestampMillis, timestampMillis);
  };
  await cluster.duringRestart(() => pay(10), withViem, withEthers, byNonceAndTime);
  context.diagnostic(`${statements.length} statements of up to ${paid.length} payments`);
  for (const [known, found, wanted] of statements) {
    assert.ok(found.length >= wanted(paid.slice(0, known)).length);
    assert.deepEqual(found, wanted(paid).slice(0, found.length));
  }
});

test("a cut-off by time divides the payments, and a nonce finds one", async () => {
  await pay(2);
  const { value: last } = await statement(client, shop).next();
  await pay(2);
  const ask = (method, ...params) => client.request({ method, params });
  const block = await ask("forewarn_getBlockByTime", Number(last.blockTimestampMillis));
  const after = statement(client, shop, { fromBlock: toHex(BigInt(block.number) + 1n), order: "asc" });
  assert.deepEqual(hashes(await collect(after)), paid.slice(-2));
  assert.equal((await ask("eth_getTransactionBySenderAndNonce", client.account.address, "0x1")).hash, paid[0]);
});

test("a statement goes on from a saved cursor", async () => {
  await pay(3);
  const { value: newest } = await statement(client, shop).next();
  const rest = statement(client, shop, { cursor: newest.cursor });
  assert.equal((await rest.next()).value.transactionHash, paid.at(-2));
  const later = statement(client, shop, { cursor: newest.cursor, order: "asc" });
  assert.deepEqual(await collect(later), []);
});

test("every kind of feed gives each event once", { timeout: 600_000 }, async (context) => {
  const [{ listen }, { poll }] = [await example("feeds.md", "listen.mjs"), await example("feeds.md", "poll.mjs")];
  const [first, earlier] = [(await client.getBlockNumber({ cacheTime: 0 })) + 1n, paid.length];
  const [fromBlock, socket] = [toHex(first), cluster.url.replace("http", "ws")];
  const follow = (...flags) => {
    const child = spawn(binary, ["export", "--rpc", cluster.url, "--follow", "--from", first, ...flags]);
    context.after(() => child.kill());
    return child;
  };
  async function* exported(...flags) {
    for await (const line of createInterface(follow(...flags).stdout)) {
      const value = JSON.parse(line);
      yield* value.receipts ?? [value];
    }
  }
  const feeds = [
    ["a subscription to transfers", listen(socket, chain.id, "transfers", { account: shop, fromBlock })],
    ["a subscription to logs", listen(socket, chain.id, "logs", { address: token.address, fromBlock }), ofToken],
    ["polls", poll(client, { address: token.address, fromBlock }), ofToken],
    ["an export of blocks", exported()],
    ["an export of logs", exported("--logs", "--address", token.address), ofToken],
  ];
  let count = Infinity;
  const hearing = feeds.map(async ([name, events, wanted = (all) => all]) => {
    const heard = [];
    for await (const event of events) if (heard.push(event) >= count / (wanted === ofToken ? 2 : 1)) break;
    return () => assert.deepEqual(hashes(heard), wanted(paid.slice(earlier)), name);
  });
  const file = join(cluster.dir, "logs.jsonl");
  const crash = async () => {
    const child = follow("--logs", "--output", file);
    await Promise.all([once(child, "exit"), sleep(300).then(() => child.kill("SIGKILL"))]);
  };
  await cluster.duringRestart(() => pay(10), crash);
  count = paid.length + 2 - earlier;
  await pay(2);
  context.diagnostic(`${count} payments`);
  for (const check of await Promise.all(hearing)) check();

  follow("--logs", "--output", file);
  const written = () => hashes(readFileSync(file, "utf8").split("\n").slice(0, -1).map(JSON.parse));
  await until("the file's last line", () => written().at(-1) === paid.at(-1));
  assert.deepEqual(written(), ofToken(paid.slice(earlier)));
  await assert.rejects(listen(socket, chain.id, "logs", { cursor: "0x00" }).next(), /cursor: want one/);
});
