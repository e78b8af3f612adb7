import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { ContractFactory, JsonRpcProvider, NonceManager, Wallet, WebSocketProvider } from "ethers";

import { startDevnet } from "./support/devnet.mjs";
import { until } from "./support/rpc.mjs";
import { balancer, binary, followers, key, scratch, token, websocket } from "./support/setting.mjs";

// By default ethers remembers a nonce for 250 ms, which is many blocks here.
const provider = new JsonRpcProvider(balancer, undefined, { cacheTimeout: -1, pollingInterval: 50 });
const wallet = new Wallet(key, provider);

const newAddress = () => Wallet.createRandom().address;
const deploy = async (supply) =>
  (await new ContractFactory(token.abi, token.bytecode, wallet).deploy(supply)).waitForDeployment();

test("deploys a token, pays back to back, and reads its events and history", async () => {
  const [contract, payee] = [await deploy(1000), newAddress()];
  const receipts = [];
  for (const amount of [1, 2, 3]) receipts.push(await (await contract.transfer(payee, amount)).wait());
  assert.equal(await contract.balanceOf(payee), 6n);
  assert.equal(await contract.balanceOf(payee, { blockTag: receipts[1].blockNumber }), 3n);
  const events = await contract.queryFilter(contract.filters.Transfer(null, payee));
  assert.deepEqual(
    events.map(({ args }) => args.value),
    [1n, 2n, 3n],
  );

  const block = await provider.getBlock(receipts[0].blockHash, true);
  assert.ok(Math.abs(block.date - Date.now()) < 600_000);
  assert.equal(block.prefetchedTransactions[0].from, wallet.address);
});

test("pays back to back with its default cache, given a nonce manager", async (context) => {
  const cached = new JsonRpcProvider(balancer);
  context.after(() => cached.destroy());
  const [signer, to] = [new NonceManager(new Wallet(key, cached)), newAddress()];
  for (let count = 0; count < 5; count++) await (await signer.sendTransaction({ to, value: 1 })).wait();
  assert.equal(await provider.getBalance(to), 5n);
});

test("keeps an authorization where gas is free only if it is given the type", async (context) => {
  const [genesis, code, payee] = [join(scratch, "sponsored.json"), newAddress(), newAddress()];
  const alloc = { [code]: { code: `0x5f5f5f5f600573${payee.slice(2)}5af100` }, [wallet.address]: { balance: "99" } };
  writeFileSync(genesis, JSON.stringify({ config: { chainId: 5, pragueTime: 0, zeroBaseFee: true }, alloc }));
  const free = await startDevnet(binary, join(scratch, "sponsored"), ["--genesis", genesis]);
  const own = new JsonRpcProvider(free.nodes[0].rpc, undefined, { cacheTimeout: -1, pollingInterval: 50 });
  context.after(() => own.destroy());
  context.after(free.stop);
  const paid = async (more) => {
    const user = Wallet.createRandom(own);
    const authorizationList = [await user.authorize({ address: code })];
    const sent = await wallet.connect(own).sendTransaction({ to: user.address, value: 5, authorizationList, ...more });
    return own.getBalance(payee, (await sent.wait()).blockNumber);
  };
  assert.equal(await paid({}), 0n);
  assert.equal(await paid({ type: 4 }), 5n);
});

test("recognises reverts and refusals", async () => {
  const [contract, to] = [await deploy(1), newAddress()];
  await assert.rejects(
    contract.transfer.staticCall(to, 2),
    (error) => error.revert.name === "ERC20InsufficientBalance",
  );
  await assert.rejects(wallet.sendTransaction({ to, nonce: 0 }), { code: "NONCE_EXPIRED" });
  const poor = Wallet.createRandom(provider);
  await assert.rejects(poor.sendTransaction({ to }), { code: "INSUFFICIENT_FUNDS" });
  await assert.rejects(poor.sendTransaction({ to, value: 1 }), { code: "INSUFFICIENT_FUNDS" });
});

test("hears each event once, by a polled filter and over a WebSocket", async (context) => {
  const [contract, payee] = [await deploy(1000), newAddress()];
  const socket = new WebSocketProvider(websocket(followers[1]));
  const listeners = [contract, contract.connect(socket)];
  context.after(async () => {
    await Promise.all(listeners.map((listener) => listener.removeAllListeners()));
    // ethers does not wait for its `eth_unsubscribe`, and throws if the socket ends first.
    await new Promise((resolve) => setTimeout(resolve, 1000));
    await socket.send("eth_blockNumber", []);
    await socket.destroy();
  });
  const heard = listeners.map(() => []);
  for (const [index, listener] of listeners.entries()) {
    await listener.on(contract.filters.Transfer(null, payee), ({ args }) => heard[index].push(args.value));
  }
  // ethers does not say when it has subscribed, so pay until both have heard something.
  await until("both listeners", async () => {
    await contract.transfer(payee, 0);
    return heard.every(({ length }) => length);
  });
  for (const amount of [1, 2, 3]) await contract.transfer(payee, amount);
  await until("the last event", () => heard.every((amounts) => amounts.includes(3n)));
  for (const amounts of heard) assert.deepEqual(amounts.filter(Boolean), [1n, 2n, 3n]);
});

test("known bug: a listener that polls with eth_getLogs hears an event several times", async (context) => {
  const polling = new JsonRpcProvider(balancer, undefined, { cacheTimeout: -1, polling: true });
  const [contract, payee, heard] = [await deploy(1000), newAddress(), []];
  const listener = contract.connect(polling);
  context.after(() => listener.removeAllListeners());
  await listener.on(contract.filters.Transfer(null, payee), ({ args }) => heard.push(args.value));
  await until("the listener", () => contract.transfer(payee, 0).then(() => heard.length));
  // Each is a block, so some poll finds several.
  for (const amount of [1, 2, 3, 4, 5, 6, 7, 8]) await contract.transfer(payee, amount);
  await until("the last event", () => heard.includes(8n));
  await contract.transfer(payee, 9);
  await until("the next poll", () => heard.includes(9n));
  const paid = heard.filter(Boolean);
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.equal(paid.length, new Set(paid).size, "known bug W-polling"), /known bug W-polling/);
});
