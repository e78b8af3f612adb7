// The manual's programs, combined with each other, and under the faults that they claim to survive.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createConnection, createServer } from "node:net";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import { parseTransaction, toHex } from "viem";
import { WebSocketServer } from "ws";

import { startCluster } from "./support/cluster.mjs";
import { example } from "./support/manual.mjs";
import { until } from "./support/rpc.mjs";
import { chain, connect, deployToken, key, newAccount } from "./support/setting.mjs";

const cluster = await startCluster("examples");
const client = connect(cluster.url);
const { finalStatus, payWithin, signWithin } = await example("deadlines.md", "deadline.mjs");
const { withId } = await example("api.md", "id.mjs");
const { sendAll } = await example("payments.md", "send-all.mjs");
const libraries = [await example("payments.md", "with-viem.mjs"), await example("payments.md", "with-ethers.mjs")];
const balance = (address) => client.getBalance({ address, blockTag: "pending" });
/** A program with one of these bugs never ends. */
const LIMIT = { timeout: 120_000 };

test("a deadline and an id keep each other, and the rest of an access list", LIMIT, async () => {
  const [to, id] = [newAccount().address.toLowerCase(), toHex(7, { size: 32 })];
  const payment = withId({ to, value: 1n, accessList: [{ address: to, storageKeys: [] }] }, id);
  const { accessList } = parseTransaction(await signWithin(client, payment, 1000));
  assert.ok(Number(accessList[0].storageKeys[0]) <= Date.now() + 1000);
  assert.deepEqual([accessList[0].storageKeys[1], accessList[1]?.address], [id, to]);
  assert.deepEqual(withId({ accessList }, id).accessList[0].storageKeys, [...accessList[0].storageKeys, id]);
  assert.equal((await payWithin(client, payment, 60_000)).status, "applied");
  assert.equal(await balance(to), 1n);
});

test("a legacy payment is not signed without its deadline or its id", LIMIT, async () => {
  const payment = { to: newAccount().address, value: 1n, type: "legacy" };
  await assert.rejects(signWithin(client, payment, 1000), /cannot have a deadline/);
  for (const type of ["legacy", 0, 0n, "0x0"]) assert.throws(() => withId({ ...payment, type }), /cannot have an id/);
});

test("payWithin ends with the cause if no node can take the payment", LIMIT, async () => {
  const payment = { to: newAccount().address, value: 1n, gas: 30_000_000n };
  await assert.rejects(payWithin(client, payment, 1000), (error) => /gas limit too high/.test(error.cause.message));
});

test("each signer of many payments keeps their ids and deadlines", LIMIT, async () => {
  for (const library of libraries) {
    const [{ call, sign }, to] = [library.connect(cluster.url, key), newAccount().address];
    const payment = withId({ to, value: 1n, gas: 30_000n });
    const late = structuredClone(payment);
    late.accessList[0].storageKeys[0] = toHex(1, { size: 32 });
    const signed = await sign([payment, late]);
    assert.deepEqual(parseTransaction(signed[0]).accessList, payment.accessList);
    const { refusals } = await sendAll(call, signed).catch((error) => error);
    assert.deepEqual(Object.keys(refusals), ["1"]);
    assert.equal(await balance(to), 1n);
  }
});

test("sendAll reports each payment that it makes, before and after one that is never valid", LIMIT, async () => {
  for (const library of libraries) {
    const [{ call, sign }, to] = [library.connect(cluster.url, key), newAccount().address];
    const gas = (at) => (at === 10 ? 2100n : 21_000n);
    const signed = await sign(Array.from({ length: 200 }, (_, at) => ({ to, value: 1n, gas: gas(at) })));
    for (const made of [10, 199]) {
      const { receipts, refusals } = await sendAll(call, signed).catch((error) => error);
      assert.equal(receipts?.filter(Boolean).length, made);
      assert.deepEqual(Object.keys(refusals), ["10"]);
      assert.equal(await balance(to), BigInt(made));
      await sendAll(call, await sign([{ to, value: 0n, gas: 21_000n }]));
    }
  }
});

test("the listener goes on after its connection falls silent", LIMIT, async (context) => {
  const [links, to] = [[], newAccount().address];
  let replies = "";
  const proxy = createServer((near) => {
    const far = createConnection(new URL(cluster.url).port, "127.0.0.1");
    links.push(...[near, far].map((socket) => socket.on("error", () => {})));
    near.pipe(far).pipe(near);
    far.on("data", (bytes) => (replies += bytes));
  }).listen(0, "127.0.0.1");
  await once(proxy, "listening");
  context.after(() => {
    for (const socket of links) socket.destroy();
    proxy.close();
  });
  const { listen } = await example("feeds.md", "listen.mjs");
  const events = listen(`ws://127.0.0.1:${proxy.address().port}`, chain.id, "transfers", { account: to });
  const heard = [events.next(), events.next()];
  await until("its subscription", () => /"result":"0x\w{20}/.test(replies));
  // The first comes before it has any cursor.
  for (const event of heard) {
    for (const socket of links) socket.unpipe();
    const { transactionHash } = await client.sendTransactionSync({ to, value: 1n });
    assert.equal((await event).value.transactionHash, transactionHash);
  }
  await events.return();
});

test("the listener starts at a block that is given as a number", LIMIT, async () => {
  const token = await deployToken(client, 10n);
  const sent = await client.writeContractSync({ ...token, functionName: "transfer", args: [token.address, 1n] });
  const { listen } = await example("feeds.md", "listen.mjs");
  await client.sendTransactionSync({ to: newAccount().address, value: 1n });
  const filter = { address: token.address, fromBlock: Number(sent.blockNumber) };
  const events = listen(cluster.url.replace("http", "ws"), chain.id, "logs", filter);
  assert.equal((await events.next()).value.transactionHash, sent.transactionHash);
  await events.return();
});

test("the listener keeps no event that it has given, and few that nobody has asked for", LIMIT, async (context) => {
  setFlagsFromString("--expose-gc");
  function heap() {
    runInNewContext("gc")();
    return process.memoryUsage().heapUsed;
  }
  const [count, padding] = [20_000, "0".repeat(4000)];
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 }).on("connection", (socket) =>
    socket.on("message", async (request) => {
      const send = (message) => new Promise((sent) => socket.send(JSON.stringify(message), sent));
      const { id, params } = JSON.parse(request);
      await send({ id, result: "0x1" });
      for (let at = (params[1].cursor?.at ?? 0) + 1; at <= count; at++)
        await send({ method: "eth_subscription", params: { subscription: "0x1", result: { at, padding } } });
    }),
  );
  await once(server, "listening");
  context.after(() => server.close());
  const { listen } = await example("feeds.md", "listen.mjs");
  const before = heap();
  for await (const { at } of listen(`ws://127.0.0.1:${server.address().port}`, chain.id, "logs", { fromBlock: 1 })) {
    await setImmediate();
    if (at % 5000 === 0) assert.ok(heap() - before < 20e6, `${heap() - before} bytes at event ${at}`);
    if (at === count) break;
  }
});

test("each program ends with an error once its key is ended", LIMIT, async () => {
  const payment = { to: newAccount().address, value: 1n, gas: 30_000n };
  const raw = await signWithin(client, payment, 600_000);
  await cluster.close();
  const url = `${cluster.url}/${await cluster.operate("add-client", "bank", "--role", "pay")}`;
  const banks = libraries.map((library) => library.connect(url, key));
  const signed = await Promise.all(banks.map((bank) => bank.sign([payment])));
  await cluster.operate("remove-client", "bank");
  await assert.rejects(finalStatus(connect(url), raw), { message: /may be made/, raw });
  for (const [at, bank] of banks.entries())
    await assert.rejects(sendAll(bank.call, signed[at]), /0 of 1 have receipts/);
});
