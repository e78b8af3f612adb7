// The manual's statements, through the shipped HAProxy configuration, while every node restarts.

import assert from "node:assert/strict";
import { test } from "node:test";

import { JsonRpcProvider } from "ethers";
import { encodeFunctionData, keccak256, toHex } from "viem";

import { startCluster } from "./support/cluster.mjs";
import { example } from "./support/manual.mjs";
import { until } from "./support/rpc.mjs";
import { connect, deployToken, key, newAccount } from "./support/setting.mjs";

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

/** Repeats each of `steps` until every node has restarted. */
async function duringRestart(...steps) {
  let isOver = false;
  const repeat = async (step) => {
    while (!isOver) await step();
  };
  await cluster.whole();
  await Promise.all([...steps.map(repeat), cluster.restart().finally(() => (isOver = true))]);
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
  await duringRestart(() => pay(10), withViem, withEthers);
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
