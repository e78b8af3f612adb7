// web3.js 4 adds fields of its own to every estimate.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Web3 } from "web3";

import { until } from "./support/rpc.mjs";
import { balancer, followers, key, newAccount, token, websocket } from "./support/setting.mjs";

function connect(url) {
  const web3 = new Web3(url);
  web3.eth.transactionPollingInterval = 50;
  return { web3, from: web3.eth.accounts.wallet.add(key)[0].address };
}

const { web3, from } = connect(balancer);
const deploy = (supply) =>
  new web3.eth.Contract(token.abi).deploy({ data: token.bytecode, arguments: [supply] }).send({ from });

test("pays from a local account, whether or not it describes the chain", async () => {
  const to = newAccount().address;
  const common = { customChain: { name: "ledger", chainId: 1337, networkId: 1337 } };
  for (const extra of [{}, { common, chainId: 1337 }]) {
    assert.equal((await web3.eth.sendTransaction({ from, to, value: 5n, ...extra })).status, 1n);
  }
  assert.equal(await web3.eth.getBalance(to), 10n);
});

test("deploys a token, pays with it, and reads its events and its reverts", async () => {
  const [contract, to] = [await deploy(1000n), newAccount().address];
  const { blockNumber } = await contract.methods.transfer(to, 7n).send({ from });
  assert.equal(await contract.methods.balanceOf(to).call(), 7n);
  const events = await contract.getPastEvents("Transfer", { filter: { to }, fromBlock: 0 });
  assert.deepEqual(
    events.map((event) => [event.blockNumber, event.returnValues.value]),
    [[blockNumber, 7n]],
  );
  await assert.rejects(
    contract.methods.transfer(to, 1000n).call({ from }),
    (error) => error.cause.errorName === "ERC20InsufficientBalance",
  );
});

test("hears an event over a WebSocket", async (context) => {
  const [contract, to, heard] = [await deploy(1000n), newAccount().address, []];
  const socket = connect(websocket(followers[0])).web3;
  context.after(() => socket.provider.disconnect());
  const events = new socket.eth.Contract(token.abi, contract.options.address).events.Transfer({ filter: { to } });
  events.on("data", (event) => heard.push(event.returnValues.value));
  await until("the subscription", () => events.id);
  await contract.methods.transfer(to, 3n).send({ from });
  await until("the event", () => heard.length);
  assert.deepEqual(heard, [3n]);
});

test("a listener from an earlier block hears each event once, though payments are made as it begins", async (context) => {
  const [contract, to] = [await deploy(1000n), newAccount().address];
  const socket = connect(websocket(followers[0])).web3;
  context.after(() => socket.provider.disconnect());
  const pay = (amount) => contract.methods.transfer(to, amount).send({ from });
  await pay(1n);
  // The subscription is sent only after another payment, and its reply is read with whatever follows it.
  const send = socket.provider._sendToSocket.bind(socket.provider);
  const held = [];
  socket.provider._sendToSocket = (call) => (call.method === "eth_subscribe" ? held.push(call) : send(call));
  const heard = [];
  const listener = new socket.eth.Contract(token.abi, contract.options.address);
  const events = listener.events.Transfer({ filter: { to }, fromBlock: 0 });
  events.on("data", (event) => heard.push(event.returnValues.value));
  await until("the past events", () => heard.length && held.length);
  await pay(2n);
  send(held[0]);
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
  await until("the subscription", () => events.id);
  await pay(3n);
  await until("the last event", () => heard.includes(3n));
  assert.deepEqual(heard, [1n, 2n, 3n]);
});
