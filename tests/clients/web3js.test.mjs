// web3.js 4 adds fields of its own to every estimate.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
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

test("a listener from an earlier block hears each event once and in order, though payments are made as it begins", async (context) => {
  const [contract, to] = [await deploy(1000n), newAccount().address];
  const socket = connect(websocket(followers[0])).web3;
  context.after(() => socket.provider.disconnect());
  const pay = (amount) => contract.methods.transfer(to, amount).send({ from });
  await pay(1n);
  const call = { to: contract.options.address, data: contract.methods.transfer(to, 2n).encodeABI(), gas: 100_000 };
  const fees = { nonce: await web3.eth.getTransactionCount(from, "pending"), gasPrice: await web3.eth.getGasPrice() };
  const { rawTransaction } = await web3.eth.accounts.signTransaction({ ...call, ...fees, from }, key);
  // The client is busy: a payment comes between its two calls, and it reads the reply with whatever follows.
  const send = socket.provider._sendToSocket.bind(socket.provider);
  socket.provider._sendToSocket = (request) => {
    if (request.method !== "eth_subscribe") return send(request);
    const body = { jsonrpc: "2.0", id: 1, method: "eth_sendRawTransactionSync", params: [rawTransaction] };
    const post = "fetch(process.argv[1], { method: 'POST', body: process.argv[2] })";
    execFileSync(process.execPath, ["-e", post, followers[0].rpc, JSON.stringify(body)]);
    send(request);
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 300);
  };
  const [listener, heard] = [new socket.eth.Contract(token.abi, contract.options.address), []];
  await socket.eth.getBlockNumber();
  const events = listener.events.Transfer({ filter: { to }, fromBlock: 0 });
  events.on("data", (event) => heard.push(event.returnValues.value));
  await until("the subscription", () => events.id);
  await pay(3n);
  await until("the first event and the last", () => heard.includes(1n) && heard.includes(3n));
  assert.deepEqual(heard, [1n, 2n, 3n]);
});
