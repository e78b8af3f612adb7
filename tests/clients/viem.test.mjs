import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";

import { createPublicClient, encodeFunctionData, http, parseEther, webSocket } from "viem";

import { rpc, until } from "./support/rpc.mjs";
import { balancer, chain, connect, deployToken, followers, newAccount, websocket } from "./support/setting.mjs";

const client = connect(balancer);
const payer = client.account.address;

test("pays through one follower, and reads the balance before and after on another", async () => {
  const [sender, reader] = followers.map((node) => connect(node.rpc));
  const [address, value] = [newAccount().address, parseEther("1.5")];
  const hash = await sender.sendTransaction({ to: address, value });
  const { status, blockNumber, gasUsed, effectiveGasPrice } = await sender.waitForTransactionReceipt({ hash });
  assert.equal(status, "success");

  const change = async (address) =>
    (await reader.getBalance({ address, blockNumber })) -
    (await reader.getBalance({ address, blockNumber: blockNumber - 1n }));
  assert.equal(await reader.getBalance({ address, blockNumber: blockNumber - 1n }), 0n);
  assert.equal(await change(address), value);
  assert.equal(await change(payer), -value - gasUsed * effectiveGasPrice);
});

test("gets a receipt in one call, for every type of transaction", async () => {
  const to = newAccount().address;
  const authority = newAccount();
  const authorization = await client.signAuthorization({ account: authority, contractAddress: to });
  for (const [type, fields] of Object.entries({
    legacy: {},
    eip2930: { accessList: [{ address: to, storageKeys: [] }] },
    eip1559: { maxPriorityFeePerGas: 5n },
    eip7702: { authorizationList: [authorization] },
  })) {
    const receipt = await client.sendTransactionSync({ type, to, value: 1n, timeout: 30_000, ...fields });
    assert.deepEqual([receipt.status, receipt.type], ["success", type]);
    assert.equal((await client.getTransaction({ hash: receipt.transactionHash })).type, type);
  }
  assert.equal(await client.getCode({ address: authority.address }), `0xef0100${to.slice(2).toLowerCase()}`);
});

test("deploys a token, pays, and reads its events and history", async () => {
  const token = await deployToken(client, 1000n);
  const payee = newAccount().address;
  const filter = await client.createContractEventFilter({ ...token, eventName: "Transfer", args: { to: payee } });
  const balance = (blockNumber) =>
    client.readContract({ ...token, functionName: "balanceOf", args: [payee], blockNumber });
  const blocks = [];
  for (const amount of [1n, 2n, 3n]) {
    const { request } = await client.simulateContract({ ...token, functionName: "transfer", args: [payee, amount] });
    const hash = await client.writeContract(request);
    blocks.push((await client.waitForTransactionReceipt({ hash })).blockNumber);
    assert.deepEqual(
      (await client.getFilterChanges({ filter })).map(({ args }) => args.value),
      [amount],
    );
  }
  assert.equal(await balance(), 6n);
  assert.deepEqual(await Promise.all(blocks.map(balance)), [1n, 3n, 6n]);
  const events = await client.getContractEvents({
    ...token,
    eventName: "Transfer",
    args: { to: payee },
    fromBlock: 0n,
  });
  assert.deepEqual(
    events.map(({ blockNumber }) => blockNumber),
    blocks,
  );
  assert.equal(await client.uninstallFilter({ filter }), true);
});

/** A poll of one event, by a program that is too busy to read the first reply before viem's timeout. */
async function busyPoll(token, options) {
  let isBusy = true;
  const fetchFn = async (url, { signal, ...init }) => {
    const reply = await (await fetch(url, init)).text();
    if (reply.includes("logIndex") && isBusy) {
      isBusy = false;
      if (!signal.aborted) await once(signal, "abort");
      throw signal.reason;
    }
    return new Response(reply);
  };
  const busy = createPublicClient({ transport: http(balancer, { fetchFn, ...options }) });
  const to = newAccount().address;
  const filter = await busy.createContractEventFilter({ ...token, eventName: "Transfer", args: { to } });
  await client.writeContractSync({ ...token, functionName: "transfer", args: [to, 1n] });
  return () =>
    busy.getFilterChanges({ filter }).then(
      (events) => events.length,
      (error) => error.name,
    );
}

// No node can tell viem's repeat from the next poll. This keeps the manual's warning and its advice true.
test("a busy viem client that times out on a poll's reply loses its events, or with no retries is told", async () => {
  const token = await deployToken(client, 10n);
  const polls = [await busyPoll(token, {}), await busyPoll(token, { retryCount: 0 })];
  const [byDefault, asAdvised] = await Promise.all(polls.map((poll) => poll()));
  assert.deepEqual([byDefault, asAdvised], [0, "TimeoutError"]);
});

test("explains a payment that would fail, and one that did", async () => {
  const token = await deployToken(client, 10n);
  const call = { ...token, functionName: "transfer", args: [newAccount().address, 11n] };
  await assert.rejects(client.simulateContract(call), /ERC20InsufficientBalance/);
  await assert.rejects(client.writeContract(call), /ERC20InsufficientBalance/);

  const hash = await client.writeContract({ ...call, gas: 100_000n });
  assert.equal((await client.waitForTransactionReceipt({ hash })).status, "reverted");
  const trace = await rpc(balancer, "debug_traceTransaction", hash, { tracer: "callTracer" });
  assert.deepEqual([trace.error, trace.input], ["execution reverted", encodeFunctionData(call)]);
  assert.match(trace.output, /^0xe450d38c/);
});

test("recognises each refusal by name", async () => {
  const named = (name) => (error) => error.walk((cause) => cause.name === name) !== null;
  const payment = { to: payer, gas: 21_000n };
  await assert.rejects(client.sendTransaction({ ...payment, nonce: 0 }), named("NonceTooLowError"));
  await assert.rejects(client.sendTransaction({ ...payment, gas: 20_000n }), named("IntrinsicGasTooLowError"));
  await assert.rejects(client.sendTransaction({ ...payment, gasPrice: 1n }), named("FeeCapTooLowError"));
  await assert.rejects(connect(balancer, newAccount()).sendTransaction(payment), named("InsufficientFundsError"));
});

test("follows heads and events over a WebSocket", async (context) => {
  const token = await deployToken(client, 10n);
  const watcher = createPublicClient({ chain, transport: webSocket(websocket(followers[0]), { reconnect: false }) });
  context.after(async () => (await watcher.transport.getRpcClient()).close());
  const [heads, events] = [[], []];
  watcher.watchBlockNumber({ onBlockNumber: (number) => heads.push(number) });
  watcher.watchContractEvent({ ...token, eventName: "Transfer", onLogs: (logs) => events.push(...logs) });
  await watcher.getChainId();

  const hash = await client.writeContract({ ...token, functionName: "transfer", args: [newAccount().address, 7n] });
  const { blockNumber } = await watcher.waitForTransactionReceipt({ hash });
  await until(
    "the head and the event",
    () => heads.includes(blockNumber) && events.some(({ args }) => args.value === 7n),
  );
});
