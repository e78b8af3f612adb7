// Listeners that start from a past block while payments flow. Each hears every event once, and in order.

import assert from "node:assert/strict";
import { test } from "node:test";

import { JsonRpcProvider } from "ethers";
import { createPublicClient, http, toHex, webSocket } from "viem";
import { Web3 } from "web3";

import { rpc, until } from "./support/rpc.mjs";
import { balancer, connect, deployToken, followers, newAccount, websocket } from "./support/setting.mjs";

const client = connect(balancer);
const socket = websocket(followers[0]);

/** Transfers 1, 2, 3 and so on. `listen` begins after the tenth, and is to hear from the third on. */
function listener(name, listen) {
  test(`${name} hears each event from its block on, once and in order`, async (context) => {
    const [token, to, blocks, heard] = [await deployToken(client, 1n << 60n), newAccount().address, [], []];
    let last = Infinity;
    context.after(() => (last = 0));
    const pay = async () => {
      while (blocks.length < last) {
        const call = { ...token, functionName: "transfer", args: [to, BigInt(blocks.length + 1)] };
        blocks.push((await client.writeContractSync(call)).blockNumber);
      }
    };
    const paying = pay();
    await until("ten payments", () => blocks.length >= 10);
    const hear = ({ data }) => heard.push(Number(data));
    await listen({ ...token, fromBlock: blocks[2] }, hear, context);
    await until("an event", () => heard.length);
    last = blocks.length + 10;
    await paying;
    await until("the last event", () => heard.includes(last));
    assert.deepEqual(heard, blocks.map((_, at) => at + 1).slice(2));
  });
}

function watch(transport, action, wanted, hear, context) {
  const watcher = createPublicClient({ transport, pollingInterval: 50 });
  context.after(watcher[action]({ ...wanted, onLogs: (logs) => logs.forEach(hear) }));
}

for (const action of ["watchContractEvent", "watchEvent"]) {
  listener(`viem's ${action}`, (...rest) => watch(http(balancer), action, ...rest));
}

listener("viem, whose filter is lost twice,", async (wanted, hear, context) => {
  let [id, hasHeard] = [];
  const onFetchRequest = (_, { body }) => {
    if (body.includes("eth_getFilterChanges")) [id] = JSON.parse(body).params;
  };
  watch(
    http(balancer, { onFetchRequest }),
    "watchContractEvent",
    wanted,
    (log) => (hasHeard = hear(log) && id),
    context,
  );
  for (let round = 0, lost; round < 2; round++) {
    lost = await until("a new filter's events", () => hasHeard !== lost && hasHeard);
    assert.equal(await rpc(balancer, "eth_uninstallFilter", lost), true);
  }
});

// Its own listeners drop a `fromBlock`.
for (const first of ["eth_getFilterChanges", "eth_getFilterLogs"]) {
  listener(`ethers, with a filter and ${first} first,`, async ({ address, fromBlock }, hear, context) => {
    const provider = new JsonRpcProvider(balancer);
    const id = await provider.send("eth_newFilter", [{ address, fromBlock: toHex(fromBlock) }]);
    let isOver = false;
    const poll = async () => {
      for (let method = first; !isOver; method = "eth_getFilterChanges")
        (await provider.send(method, [id])).forEach(hear);
    };
    const polling = poll().finally(() => provider.destroy());
    context.after(() => {
      isOver = true;
      return polling;
    });
  });
}

function web3On(context) {
  const web3 = new Web3(socket);
  context.after(() => web3.provider.disconnect());
  return web3;
}

for (const event of ["Transfer", "allEvents"]) {
  listener(`web3.js's events.${event}`, ({ abi, address, fromBlock }, hear, context) => {
    new (web3On(context).eth.Contract)(abi, address).events[event]({ fromBlock }).on("data", hear);
  });
}

for (const busyMs of [0, 3_000]) {
  listener(`web3.js's eth.subscribe, busy for ${busyMs} ms,`, async ({ address, fromBlock }, hear, context) => {
    (await web3On(context).eth.subscribe("logs", { address, fromBlock: toHex(fromBlock) })).on("data", hear);
    // It has yet to send its query.
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, busyMs);
  });
}

test("known bug: viem's own reconnection sends a subscription's first cursor again", async (context) => {
  const [token, to, heard] = [await deployToken(client, 1n << 60n), newAccount().address, []];
  const pay = (amount) => client.writeContractSync({ ...token, functionName: "transfer", args: [to, amount] });
  const [{ blockNumber, blockHash, logIndex }] = (await pay(1n)).logs;
  const cursor = { blockNumber: toHex(blockNumber), blockHash, logIndex: toHex(logIndex) };
  const { transport } = createPublicClient({ transport: webSocket(socket, { reconnect: { delay: 10 } }) });
  const onData = ({ result }) => heard.push(Number(result.data));
  await transport.subscribe({ params: ["logs", { address: token.address, cursor }], onData, onError() {} });
  const connection = await transport.getRpcClient();
  context.after(() => connection.close());
  await pay(2n);
  await until("its event", () => heard.length);
  const first = connection.socket;
  first.close();
  await until("another socket", () => connection.socket !== first);
  await pay(3n);
  await until("the next", () => heard.includes(3));
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.deepEqual(heard, [2, 3], "known bug W-viem-reconnects"), /known bug W-viem-reconnects/);
  assert.deepEqual(heard, [2, 2, 3]);
});
