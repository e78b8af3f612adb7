// Equal bytes that are sent twice, by a cached nonce or by a retry. They pay once.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { JsonRpcProvider, NonceManager, Wallet } from "ethers";
import { createWalletClient, fallback, http as transport, keccak256, nonceManager, parseEther } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";

import { startBalancer, startDevnet } from "./support/devnet.mjs";
import { example, exampleFile } from "./support/manual.mjs";
import { knownFor } from "./support/repeats.mjs";
import { rpc } from "./support/rpc.mjs";
import { balancer, binary, chain, connect, newAccount, nodes, scratch } from "./support/setting.mjs";

async function newPayer() {
  const key = generatePrivateKey();
  await connect(balancer).sendTransactionSync({ to: privateKeyToAccount(key).address, value: parseEther("1") });
  const to = newAccount().address;
  return { key, to, paid: async () => BigInt(await rpc(balancer, "eth_getBalance", to, "pending")) };
}

/** An ethers wallet with every default. */
function ethersWallet(context, key, url) {
  const provider = new JsonRpcProvider(url);
  context.after(() => provider.destroy());
  return new Wallet(key, provider);
}

/** A proxy that loses the first reply to each send. It then hangs up, or asks again after `retryMs`. */
async function lossy(context, retryMs) {
  const seen = new Set();
  const server = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    const ask = async () => (await fetch(balancer, { method: "POST", body })).text();
    const send = [JSON.parse(body)].flat().find(({ method }) => method.startsWith("eth_sendRaw"));
    const reply = (text) => response.setHeader("content-type", "application/json").end(text);
    if (!send || seen.has(send.params[0])) return reply(await ask());
    seen.add(send.params[0]);
    await ask();
    if (retryMs === undefined) return response.destroy();
    if (retryMs > 0) await knownFor(nodes, keccak256(send.params[0]), retryMs);
    reply(await ask());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return { url: `http://127.0.0.1:${server.address().port}`, seen };
}

/** A retry may succeed, or name the transaction. It may not suggest signing another. */
async function assertInvitesNoSecondPayment(sending, seen) {
  const outcome = await sending.catch((error) => error);
  const hash = keccak256([...seen][0]);
  if (!(outcome instanceof Error)) return assert.equal(outcome.hash ?? outcome.transactionHash ?? outcome, hash);
  assert.match(outcome.message, new RegExp(`duplicate: applied as ${hash}; do not sign again`));
  for (let error = outcome; error; error = error.cause) {
    assert.doesNotMatch(`${error.name} ${error.code} ${error.shortMessage}`, /nonce/i);
  }
}

/**
 * A balancer that counts the repeats which succeeded because it handed them to a node over 2 s after
 * their block. There are none unless this process stalls, and a slow node makes none.
 */
async function timing(context) {
  const successes = new Map();
  const { url, stop } = await startBalancer(nodes, ({ request, reply, sentAt }) => {
    const [calls, answers] = [request, reply].map((text) => [JSON.parse(text)].flat());
    for (const { id } of calls.filter(({ method }) => method === "eth_sendRawTransaction")) {
      const hash = answers.find((answer) => answer.id === id).result;
      if (hash) successes.set(hash, [...(successes.get(hash) ?? []), sentAt]);
    }
  });
  context.after(stop);
  async function lateRepeats() {
    let count = 0;
    for (const [hash, times] of successes) {
      const { blockNumber } = await rpc(balancer, "eth_getTransactionReceipt", hash);
      const madeAt = Number((await rpc(balancer, "eth_getBlockByNumber", blockNumber, false)).timestampMillis);
      count += Math.min(times.filter((sentAt) => sentAt >= madeAt + 2_000).length, times.length - 1);
    }
    return BigInt(count);
  }
  return { url, lateRepeats };
}

test("ethers reports one success for each payment made, in turn or all at once", async (context) => {
  const [{ key, to, paid }, { url, lateRepeats }] = [await newPayer(), await timing(context)];
  const wallet = ethersWallet(context, key, url);
  const pay = (wallet) =>
    wallet
      .sendTransaction({ to, value: 1 })
      .then((sent) => sent.wait())
      .then(
        () => 1n,
        () => 0n,
      );
  let successes = 0n;
  for (let count = 0; count < 10; count++) successes += await pay(wallet);
  assert.equal(await paid(), successes - (await lateRepeats()));
  // Each has its own provider, so their sends reach different followers together.
  const wallets = Array.from({ length: 8 }, () => ethersWallet(context, key, url));
  for (let round = 0; round < 10; round++) {
    for (const success of await Promise.all(wallets.map(pay))) successes += success;
    await sleep(300);
  }
  assert.ok(successes > 5n);
  assert.equal(await paid(), successes - (await lateRepeats()));
});

test("equal payments of which one is sent 2 s late are one, unless each has an id", async (context) => {
  const { url, lateRepeats } = await timing(context);
  /** Two programs sign with one nonce, and the second stalls. Gives what that one is told. */
  async function race(fields) {
    const { key, to, paid } = await newPayer();
    const wallets = [1, 2].map(() => ethersWallet(context, key, url));
    const sign = async (wallet) =>
      wallet.signTransaction(await wallet.populateTransaction({ to, value: 1, ...fields() }));
    const [first, second] = await Promise.all(wallets.map(sign));
    const { hash } = await wallets[0].provider.broadcastTransaction(first);
    await knownFor(nodes, hash, 2_200);
    const outcome = await wallets[1].provider.broadcastTransaction(second).catch((error) => error);
    assert.equal(await paid(), 1n);
    return outcome.hash === hash ? "the first's hash" : outcome.code;
  }
  const { withId } = await example("api.md", "id.mjs");
  assert.deepEqual([await race(() => withId({})), await lateRepeats()], ["NONCE_EXPIRED", 0n]);
  assert.deepEqual([await race(() => ({})), await lateRepeats()], ["the first's hash", 1n]);
});

for (const retryMs of [0, 2_200]) {
  test(`ethers reports no nonce error when a proxy retries after ${retryMs} ms`, async (context) => {
    const [{ key, to, paid }, { url, seen }] = [await newPayer(), await lossy(context, retryMs)];
    const sending = ethersWallet(context, key, url).sendTransaction({ to, value: 1 });
    await assertInvitesNoSecondPayment(sending, seen);
    if (retryMs) await sending;
    assert.equal(await paid(), 1n);
  });
}

for (const method of ["sendTransaction", "sendTransactionSync"]) {
  for (const retryMs of [undefined, 0, 2_200]) {
    const retry = retryMs === undefined ? "its fallback retries" : `a proxy retries after ${retryMs} ms`;
    test(`viem's ${method} reports no nonce error when ${retry}`, async (context) => {
      const [{ key, to, paid }, { url, seen }] = [await newPayer(), await lossy(context, retryMs)];
      const transports = fallback([transport(url), transport(balancer)]);
      const client = createWalletClient({ account: privateKeyToAccount(key), chain, transport: transports });
      const sending = client[method]({ to, value: 1n });
      await assertInvitesNoSecondPayment(sending, seen);
      if (retryMs || method.endsWith("Sync")) await sending;
      assert.equal(await paid(), 1n);
    });
  }
}

for (const [fixed, fields] of Object.entries({
  nothing: {},
  gas: { gas: 21_000n },
  fees: { gasPrice: 1_000n },
  "gas and the legacy type": { gas: 21_000n, type: "legacy" },
  "gas and the fee cap": { gas: 21_000n, maxFeePerGas: 2_000n },
})) {
  test(`viem reports one receipt for each of ten equal payments that is made, with ${fixed} fixed`, async () => {
    const { key, to, paid } = await newPayer();
    const pay = () => connect(balancer, privateKeyToAccount(key)).sendTransactionSync({ to, value: 1n, ...fields });
    const outcomes = await Promise.allSettled(Array.from({ length: 10 }, pay));
    const errors = outcomes.flatMap(({ reason }) => reason ?? []);
    for (const { details } of errors) assert.match(details, /^nonce too low/);
    assert.equal(await paid(), BigInt(10 - errors.length));
  });
}

test("viem's second payment at once needs hardly more than the fee and viem's fifth", async () => {
  const fee = 21_000n * BigInt(await rpc(balancer, "eth_gasPrice"));
  for (let round = 0; round < 8; round++) {
    const [account, to] = [privateKeyToAccount(generatePrivateKey(), { nonceManager }), newAccount().address];
    await connect(balancer).sendTransactionSync({
      to: account.address,
      value: parseEther("1") + fee + (fee * 5n) / 4n,
    });
    const pay = (value) => connect(balancer, account).sendTransactionSync({ to, value, gas: 21_000n });
    await Promise.all([pay(parseEther("1")), pay(0n)]);
  }
});

/** How many of the payments succeed. The others must be told that nothing was filled in. */
async function receiptsOf(payments) {
  const errors = (await Promise.allSettled(payments)).flatMap(({ reason }) => reason ?? []);
  for (const { details } of errors) assert.match(details, /^not filled in/);
  assert.ok(errors.length < payments.length);
  return BigInt(payments.length - errors.length);
}

const FIXED = { value: 1n, gas: 21_000n, gasPrice: 1_000n };

for (const [fixed, fields] of Object.entries({
  "gas and price": FIXED,
  "gas and both fees": { value: 1n, gas: 21_000n, maxFeePerGas: 2_000n, maxPriorityFeePerGas: 0n },
  "gas, price and nonce": { ...FIXED, nonce: 0 },
})) {
  test(`viem gets as many receipts as it makes of ten equal payments, with ${fixed} fixed`, async () => {
    const { key, to, paid } = await newPayer();
    const pay = ({ rpc }) => connect(rpc, privateKeyToAccount(key)).sendTransactionSync({ to, ...fields });
    assert.equal(await receiptsOf([...nodes, ...nodes].map(pay)), await paid());
  });
}

test("viem signs nothing for a payer whose funds come just after its fills", async () => {
  const [account, to] = [newAccount(), newAccount().address];
  let funded;
  async function onFetchResponse() {
    funded ??= connect(balancer).sendTransactionSync({ to: account.address, value: parseEther("1") });
    await funded;
  }
  const client = createWalletClient({
    account,
    chain,
    transport: transport(balancer, { batch: true, onFetchResponse }),
  });
  const refused = () =>
    assert.rejects(client.sendTransactionSync({ to, value: 1n }), { details: /^not filled in: insuff/ });
  await Promise.all([refused(), refused()]);
});

test("viem's fallback shows a refused fill, though its last node is down", async () => {
  const { key, to, paid } = await newPayer();
  const down = transport(balancer, { fetchFn: () => Promise.reject(new Error("down")) });
  const transports = fallback([transport(balancer), down]);
  const client = createWalletClient({ account: privateKeyToAccount(key), chain, transport: transports });
  const pay = () => client.sendTransactionSync({ to, ...FIXED, nonce: 0 });
  assert.deepEqual([await receiptsOf(Array.from({ length: 10 }, pay)), await paid()], [1n, 1n]);
});

test("viem asks for no fill if it is given every field, and then ids keep its equal payments apart", async () => {
  const [{ key, to, paid }, { withId }] = [await newPayer(), await example("api.md", "id.mjs")];
  const payment = { to, value: 1n, chainId: chain.id, nonce: 0, gas: 30_000n, gasPrice: 1_000n };
  const onFetchRequest = (_, { body }) => assert.doesNotMatch(body, /eth_fillTransaction/);
  const account = privateKeyToAccount(key);
  const client = createWalletClient({ account, chain, transport: transport(balancer, { onFetchRequest }) });
  const pay = () => client.sendTransactionSync(withId(payment)).catch(({ details }) => ({ status: details }));
  const statuses = (await Promise.all(Array.from({ length: 10 }, pay))).map(({ status }) => status.split(":")[0]);
  assert.deepEqual([statuses.sort(), await paid()], [[...Array(9).fill("nonce too low"), "success"], 1n]);
});

test("with gas and fees fixed, viem does not sign a second payment while the first is held up", async () => {
  const { key, to, paid } = await newPayer();
  // Neither is sent until the other has been signed too, or has failed.
  let [arrived, open] = [0];
  const barrier = new Promise((resolve) => (open = resolve));
  const arrive = () => (++arrived >= 2 ? open() : barrier);
  const onFetchRequest = (_, { body }) => (body.includes("eth_sendRawTransaction") ? arrive() : undefined);
  const account = privateKeyToAccount(key);
  const client = createWalletClient({ account, chain, transport: transport(balancer, { onFetchRequest }) });
  const pay = () => client.sendTransactionSync({ to, ...FIXED }).finally(open);
  assert.deepEqual([await receiptsOf([pay(), pay()]), await paid()], [1n, 1n]);
});

test("viem sends a payment with fixed gas and fees that it has just prepared", async () => {
  const { key, to, paid } = await newPayer();
  const client = connect(balancer, privateKeyToAccount(key));
  await client.sendTransactionSync(await client.prepareTransactionRequest({ to, ...FIXED }));
  assert.equal(await paid(), 1n);
});

test("viem pays with the gas that it has just estimated at fixed fees, and gets no receipt twice", async () => {
  for (const fees of [{ gasPrice: 1_000n }, { maxFeePerGas: 2_000n, maxPriorityFeePerGas: 0n }]) {
    const { key, to, paid } = await newPayer();
    const [client, payment] = [connect(balancer, privateKeyToAccount(key)), { to, value: 1n, ...fees }];
    const gas = await client.estimateGas(payment);
    assert.equal(await receiptsOf([1, 2].map(() => client.sendTransactionSync({ ...payment, gas }))), await paid());
  }
});

// No node can tell that estimate from a payment. This keeps the manual's warning and its advice true.
test("viem's estimate uses up a payment whose gas and fees are fixed, unless it is told not to prepare", async () => {
  const pay = async (prepare) => {
    const { key, to } = await newPayer();
    const client = connect(balancer, privateKeyToAccount(key));
    await client.estimateGas({ to, ...FIXED, prepare });
    return client.sendTransactionSync({ to, ...FIXED });
  };
  await assert.rejects(pay(true), { details: /^not filled in/ });
  assert.equal((await pay(false)).status, "success");
});

test("viem's equal payments differ where gas is free, though the payer has no ether", async (context) => {
  const genesis = join(scratch, "free.json");
  writeFileSync(genesis, JSON.stringify({ config: { chainId: chain.id, zeroBaseFee: true } }));
  const free = await startDevnet(binary, join(scratch, "free"), ["--genesis", genesis]);
  context.after(free.stop);
  const [account, to] = [newAccount(), newAccount().address];
  const ten = (fields) =>
    [...free.nodes, ...free.nodes].map(({ rpc }) => connect(rpc, account).sendTransactionSync({ to, ...fields }));
  const made = async () => BigInt(await rpc(free.nodes[0].rpc, "eth_getTransactionCount", account.address));
  const outcomes = await Promise.allSettled(ten({}));
  const errors = outcomes.flatMap(({ reason }) => reason ?? []);
  for (const { details } of errors) assert.match(details, /^nonce too low/);
  assert.equal(await made(), BigInt(10 - errors.length));
  for (const fields of [{}, { gasPrice: 0n }, { type: "legacy" }]) {
    assert.equal((await made()) + (await receiptsOf(ten({ gas: 50_000n, ...fields }))), await made());
  }
});

// The send of nonce 1 waits for nonce 0, whose last read before signing is in the same batch.
test("known bug: ethers' payments wait for each other in their own batch", async (context) => {
  const { key, to, paid } = await newPayer();
  const provider = new JsonRpcProvider(balancer, chain.id, { batchStallTime: 500, staticNetwork: true });
  context.after(() => provider.destroy());
  const [signer, payment] = [new NonceManager(new Wallet(key, provider)), { to, value: 1n }];
  const sends = [payment, { ...payment, gasLimit: 21_000 }].map((it) => signer.sendTransaction(it));
  const [, second] = await Promise.allSettled(sends);
  const made = await paid();
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.equal(made, 2n, "known bug H-batch"), /known bug H-batch/);
  assert.match(second.reason.message, /nonce too high/);
  assert.equal(made, 1n);
});

// Not by `sendTransactionSync`, which takes any error 4 as its cue to fetch the receipt.
test("of ten sync calls with equal bytes, one gets the receipt and nine are told of a duplicate", async () => {
  const { key, to, paid } = await newPayer();
  const client = connect(balancer, privateKeyToAccount(key));
  const serializedTransaction = await client.signTransaction(await client.prepareTransactionRequest({ to, value: 1n }));
  const send = () => client.sendRawTransactionSync({ serializedTransaction });
  const outcomes = await Promise.allSettled(Array.from({ length: 10 }, send));
  const errors = outcomes.flatMap(({ reason }) => reason ?? []);
  assert.equal(errors.length, 9);
  for (const { code, data, details } of errors) {
    assert.deepEqual([code, data], [4, keccak256(serializedTransaction)]);
    assert.match(details, /^duplicate:/);
  }
  assert.equal(await paid(), 1n);
});

test("the manual's first example, run ten times at once, makes ten payments", async () => {
  const [{ key, to, paid }, manual] = [await newPayer(), await example("api.md", "pay.mjs")];
  const pay = manual.connect(balancer, key);
  const receipts = await Promise.all(Array.from({ length: 10 }, () => pay(to, 1n)));
  assert.equal(new Set(receipts.map((receipt) => receipt.transactionHash)).size, 10);
  assert.equal(await paid(), 10n);
});

test("the manual's first example, run by ten processes at once, makes ten payments", async () => {
  const { key, to, paid } = await newPayer();
  const program = `
    const pay = (await import("${exampleFile("api.md", "pay.mjs")}")).connect("${balancer}", "${key}");
    process.once("message", async () => console.log((await pay("${to}", 1n)).transactionHash)).send("ready");`;
  const start = () =>
    spawn(process.execPath, ["--input-type=module", "--eval", program], {
      stdio: ["ignore", "pipe", "inherit", "ipc"],
    });
  const payers = Array.from({ length: 10 }, start);
  await Promise.all(payers.map((payer) => once(payer, "message")));
  for (const payer of payers) payer.send("go");
  const hashes = await Promise.all(payers.map(async (payer) => (await payer.stdout.toArray()).join("").trim()));
  for (const hash of hashes) assert.match(hash, /^0x[0-9a-f]{64}$/);
  assert.equal(new Set(hashes).size, 10);
  assert.equal(await paid(), 10n);
});

// No node can help here, since viem then prepares each payment by itself.
test("the manual's first example makes ten payments, though none of its fills is answered", async (context) => {
  const [{ key, to, paid }, manual] = [await newPayer(), await example("api.md", "pay.mjs")];
  let fills = 0;
  const server = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    if (body.includes("eth_fillTransaction") && ++fills) return response.writeHead(400).end();
    const reply = await fetch(balancer, { method: "POST", body });
    response.setHeader("content-type", "application/json").end(await reply.text());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const pay = manual.connect(`http://127.0.0.1:${server.address().port}`, key);
  const receipts = await Promise.all(Array.from({ length: 10 }, () => pay(to, 1n)));
  assert.equal(new Set(receipts.map((receipt) => receipt.transactionHash)).size, 10);
  assert.deepEqual([await paid(), fills >= 10], [10n, true]);
});

test("the manual's first example gets its receipt when a proxy retries at once", async (context) => {
  const [{ key, to, paid }, { url, seen }] = [await newPayer(), await lossy(context, 0)];
  const receipt = await (await example("api.md", "pay.mjs")).connect(url, key)(to, 1n);
  assert.deepEqual([receipt.transactionHash, receipt.status], [keccak256([...seen][0]), "success"]);
  assert.equal(await paid(), 1n);
});

test("the manual's first example calls a payment invalid only if no copy of it went unanswered", async (context) => {
  const [{ connect: payer }, { key, to }] = [await example("api.md", "pay.mjs"), await newPayer()];
  for (const [first, words] of [
    [5, /^Missing or invalid parameters/],
    [4, /^0x02\w+ may still be applied$/],
  ]) {
    const errors = [first, -32000].map((code) => ({ code, message: "no" }));
    const server = http.createServer(async (request, response) => {
      const body = (await request.toArray()).join("");
      const { id, method } = JSON.parse(body);
      const ask = async () => (await fetch(balancer, { method: "POST", body })).text();
      const reply = method.startsWith("eth_sendRaw") ? JSON.stringify({ id, error: errors.shift() }) : await ask();
      response.setHeader("content-type", "application/json").end(reply);
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    await assert.rejects(payer(`http://127.0.0.1:${server.address().port}`, key)(to, 1n), { message: words });
  }
});
