// What each library tells its caller while a node fails, against what the chain holds.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { Contract, JsonRpcProvider, Wallet, WebSocketProvider } from "ethers";
import { keccak256, parseEther } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { Web3 } from "web3";
import WebSocket from "ws";

import { startCluster } from "./support/cluster.mjs";
import { example } from "./support/manual.mjs";
import { rpc, until } from "./support/rpc.mjs";
import { chain, connect, deployToken, newAccount, whilePaused } from "./support/setting.mjs";

const SYNC = "eth_sendRawTransactionSync";
const run = promisify(execFile);
const cluster = await startCluster("faults");
const shim = join(cluster.dir, "stall.so");
await run("cc", ["-shared", "-fPIC", "-o", shim, "support/stall.c"]);

async function newPayer() {
  const [key, to, { leader }] = [generatePrivateKey(), newAccount().address, await cluster.whole()];
  const account = privateKeyToAccount(key);
  await connect(leader.rpc).sendTransactionSync({ to: account.address, value: parseEther("1") });
  const terms = { chainId: chain.id, to, value: 1n, gas: 21_000n, maxFeePerGas: 10_000n };
  const paid = async () => Number(await rpc((await cluster.whole()).leader.rpc, "eth_getBalance", to, "pending"));
  return { key, to, paid, sign: (nonce) => account.signTransaction({ ...terms, nonce }) };
}

/** A balancer with the worst luck: `choose` is given each request's methods, and names its node. */
async function steer(context, choose) {
  const server = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    const node = await choose([JSON.parse(body)].flat().map(({ method }) => method));
    const reply = await fetch(node.rpc, { method: "POST", body });
    response.writeHead(reply.status, { "content-type": "application/json" }).end(await reply.text());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

/** A follower whose disk `hang` stops, until `repair` or the test's end. */
async function frailFollower(context) {
  const [frail] = (await cluster.whole()).followers;
  // Its own, since another node may still have the shim from an earlier test.
  const flag = join(cluster.dir, `stall-${frail.id}`);
  await cluster.kill(frail);
  cluster.revive(frail, { LD_PRELOAD: shim, STALL_FLAG: flag });
  await balanced();
  const repair = () => rmSync(flag, { force: true });
  context.after(repair);
  return { frail, sound: cluster.nodes.find((node) => node !== frail), hang: () => writeFileSync(flag, ""), repair };
}

/** The roles, once HAProxy uses every follower. It spares the leader. */
function balanced() {
  const seen = new Set();
  return until("every follower's turn", async () => {
    const roles = await cluster.whole();
    seen.add((await rpc(cluster.url, "forewarn_status")).id);
    return roles.followers.every(({ id }) => seen.has(id)) && roles;
  });
}

test("web3.js does not sign an earlier payment again, with the nonce of a node that is behind", async (context) => {
  const [{ key, to, paid }, { frail, sound, hang, repair }] = [await newPayer(), await frailFollower(context)];
  let isSecond = false;
  const url = await steer(context, (methods) => {
    if (!isSecond || !methods.includes("eth_getTransactionCount")) return sound;
    setTimeout(repair, 1_000);
    return frail;
  });
  const web3 = new Web3(url);
  const payment = { from: web3.eth.accounts.wallet.add(key)[0].address, to, value: 1 };
  hang();
  await web3.eth.sendTransaction(payment);
  // Past the time in which a repeat is called a duplicate.
  await sleep(2_200);
  isSecond = true;
  const successes = await web3.eth.sendTransaction(payment).then(
    () => 2,
    () => 1,
  );
  assert.equal(await paid(), successes);
});

test("cast gets its receipt, though it asks a node that is behind for it", async (context) => {
  const [{ key, to, paid }, { frail, sound, hang, repair }] = [await newPayer(), await frailFollower(context)];
  let asked = 0;
  const url = await steer(context, (methods) => {
    // After one null it waits for the receipt, and then fails on another.
    if (!methods.includes("eth_getTransactionReceipt") || ++asked === 2) return sound;
    if (asked === 1) setTimeout(repair, 2_000);
    return frail;
  });
  hang();
  const env = { ...process.env, ETH_RPC_URL: url, FOUNDRY_OFFLINE: "true" };
  const args = ["send", "--json", "--private-key", key, to, "--value", "1"];
  const { stdout, stderr } = await run("node_modules/.bin/cast", args, { env });
  assert.match(stdout, /"status":"0x1"/, stderr);
  assert.ok(asked);
  assert.equal(await paid(), 1);
});

test("ethers is told of each payment that a node with a hung disk takes", async (context) => {
  const [{ key, to, paid }, { frail, sound, hang, repair }] = [await newPayer(), await frailFollower(context)];
  const url = await steer(context, (methods) => (methods.includes("eth_sendRawTransaction") ? frail : sound));
  const provider = new JsonRpcProvider(url, undefined, { cacheTimeout: -1 });
  context.after(() => provider.destroy());
  const pay = () => new Wallet(key, provider).sendTransaction({ to, value: 1 });
  hang();
  await pay();
  const successes = await pay().then(
    () => 2,
    () => 1,
  );
  repair();
  assert.equal(await paid(), successes);
});

/**
 * Pays with web3.py, whose next `times` calls for the chain's id reach a node that is recovering, for `ms` at most.
 * Gives what it was told.
 */
async function payBesideRecovery(context, times, ms) {
  const { key, to, paid } = await newPayer();
  const { leader, followers } = await cluster.whole();
  const [crashed, others] = [followers[0], [leader, ...followers.slice(1)]];
  const signal = (name) => others.map(({ pid }) => process.kill(pid, name));
  context.after(() => signal("SIGCONT"));
  let [isSent, asked] = [false, 0];
  const url = await steer(context, async (methods) => {
    isSent ||= methods.includes("eth_sendRawTransaction");
    if (!isSent || !methods.includes("eth_chainId")) return leader;
    if (++asked > times) return signal("SIGCONT") && leader;
    if (asked > 1) return crashed;
    await cluster.kill(crashed);
    signal("SIGSTOP");
    cluster.revive(crashed);
    await until("its start", () => rpc(crashed.rpc, "forewarn_status").catch(() => null));
    if (ms) setTimeout(signal, ms, "SIGCONT");
    return crashed;
  });
  const told = await run("python3", ["support/pay.py", url, key, to]).then(
    () => "its hash",
    (error) => error.stderr,
  );
  signal("SIGCONT");
  assert.ok(asked);
  assert.equal(await paid(), 1);
  return told;
}

test("web3.py is told of a payment after which it reaches a node that is recovering", async (context) => {
  assert.equal(await payBesideRecovery(context, 1), "its hash");
});

test("web3.py is told of a payment after which it reaches only a node that recovers in 6 s", async (context) => {
  assert.equal(await payBesideRecovery(context, Infinity, 6_000), "its hash");
});

test("known bug: web3.py throws for a payment after which it reaches only recovering nodes", async (context) => {
  const told = await payBesideRecovery(context, Infinity);
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.equal(told, "its hash", "known bug W3"), /known bug W3/);
  assert.match(told, /HTTPError: 503/);
});

test("the manual's first example gets its receipt when its node hears nothing of the outcome", async (context) => {
  const { key, to, paid } = await newPayer();
  const { leader, followers } = await cluster.whole();
  let sends = 0;
  const url = await steer(context, (methods) => (methods.includes(SYNC) && ++sends === 1 ? followers[0] : leader));
  const pay = (await example("api.md", "pay.mjs")).connect(url, key);
  const receipt = await whilePaused(followers[0], () => pay(to, 1n));
  assert.deepEqual([receipt.status, await paid()], ["success", 1]);
});

/** Posts through HAProxy, with the body a moment after the head. Gives the replies. */
async function post(calls, url = cluster.url) {
  const body = JSON.stringify(calls.map(([method, ...params], id) => ({ jsonrpc: "2.0", id, method, params })));
  const request = http.request(url, { method: "POST", headers: { "content-length": body.length } });
  request.flushHeaders();
  setTimeout(() => request.end(body), 50);
  const [response] = await once(request, "response");
  const text = (await response.toArray()).join("");
  assert.equal(response.statusCode, 200, text);
  return JSON.parse(text);
}

async function payerForEachNode() {
  const payers = [];
  while (payers.length < cluster.nodes.length) payers.push(await newPayer());
  return payers;
}

async function callsAt(node) {
  const metrics = await (await fetch(`${node.rpc}/metrics`)).text();
  return Number(metrics.match(/^forewarn_rpc_calls_total (\d+)/m)[1]);
}

test("HAProxy sends a large request again when its node dies, and the second node refuses none of it", async () => {
  const payers = await payerForEachNode();
  // Each waits for nonce 0, so a node that took it for a first try would refuse it.
  const early = Array.from({ length: 64 }, (_, at) => at + 1);
  const batches = await Promise.all(payers.map(({ sign }) => Promise.all(early.map(sign))));
  const [victim] = (await balanced()).followers;
  const before = await callsAt(victim);
  const replies = Promise.all(batches.map((batch) => post(batch.map((raw) => [SYNC, raw]))));
  await until("its batch", async () => (await callsAt(victim)) >= before + early.length);
  await cluster.kill(victim);
  try {
    const codes = (await replies).map((batch) => [...new Set(batch.map(({ error }) => error.code))].join());
    // On a slow machine HAProxy may give up on another node too.
    assert.match(codes.sort().join(" "), /^4( 4)*( 6)*$/);
  } finally {
    cluster.revive(victim);
  }
});

test("HAProxy takes its payments away from a machine that has died", { timeout: 50_000 }, async () => {
  const payers = await payerForEachNode();
  const signed = await Promise.all(payers.map(({ sign }) => sign(0)));
  const [victim] = (await balanced()).followers;
  const replies = await whilePaused(victim, () => Promise.all(signed.map((raw) => post([[SYNC, raw]]))));
  for (const [at, [{ result, error }]] of replies.entries()) {
    assert.equal(result?.transactionHash ?? error.data, keccak256(signed[at]));
    await until("its payment", payers[at].paid);
  }
});

test("of equal payments, the one that HAProxy takes away from a dead machine is no second success", async () => {
  const [{ sign }, [victim]] = [await newPayer(), (await balanced()).followers];
  const signed = await sign(0);
  const replies = await whilePaused(victim, () => Promise.all(cluster.nodes.map(() => post([[SYNC, signed]]))));
  assert.ok(replies.filter(([{ result }]) => result).length <= 1, JSON.stringify(replies));
  for (const [{ result, error }] of replies) assert.equal(result?.transactionHash ?? error.data, keccak256(signed));
});

test("HAProxy does not leave a WebSocket on a node that is stuck", async (context) => {
  const { frail, hang } = await frailFollower(context);
  const socket = await until("a socket to that node", async () => {
    const socket = new WebSocket(cluster.url.replace("http", "ws"));
    context.after(() => socket.terminate());
    await once(socket, "open");
    socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "forewarn_status" }));
    return JSON.parse((await once(socket, "message"))[0]).result.id === frail.id && socket;
  });
  hang();
  await until("its closing", () => socket.readyState === WebSocket.CLOSED);
});

test("HAProxy spares the WebSockets of a node that is without a leader for a while", async (context) => {
  // A node that the last test left stuck is a follower, but HAProxy sends it nothing until it is healthy.
  for (const node of cluster.nodes) await until("its health", async () => (await fetch(`${node.rpc}/health`)).ok);
  const { leader, followers } = await cluster.whole();
  const [url, [own, ...others]] = [await cluster.balance([followers[0]]), followers];
  const socket = new WebSocket(url.replace("http", "ws"));
  context.after(() => socket.terminate());
  await once(socket, "open");
  const signal = (name) => [leader, ...others].map(({ pid }) => process.kill(pid, name));
  context.after(() => signal("SIGCONT"));
  signal("SIGSTOP");
  await until("its taking out", async () => (await fetch(`${url}/metrics`)).status === 503);
  signal("SIGCONT");
  await until("its return", async () => (await fetch(`${url}/health`)).ok);
  socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "forewarn_status" }));
  assert.equal(socket.readyState, WebSocket.OPEN);
  assert.equal(JSON.parse((await once(socket, "message"))[0]).result.id, own.id);
});

test("a poll whose node dies is sent again by HAProxy, and loses no changes", async () => {
  const [{ sign }, { leader, followers }] = [await newPayer(), await balanced()];
  const signed = [await sign(0), await sign(1), await sign(2)];
  const id = await rpc(leader.rpc, "eth_newPendingTransactionFilter");
  await rpc(leader.rpc, SYNC, signed[0]);
  // The batch waits at a follower for nonce 1.
  const url = await cluster.balance(followers);
  const before = await Promise.all(followers.map(callsAt));
  const replies = post(
    [
      ["eth_getFilterChanges", id],
      [SYNC, signed[2]],
    ],
    url,
  );
  const victim = await until("the batch", async () => {
    const calls = await Promise.all(followers.map(callsAt));
    return followers.find((_, at) => calls[at] > before[at]);
  });
  await sleep(300);
  await cluster.kill(victim);
  try {
    await rpc(leader.rpc, SYNC, signed[1]);
    assert.equal((await replies)[0].result?.[0], keccak256(signed[0]));
  } finally {
    cluster.revive(victim);
  }
});

test("ethers hears each event once, before and after every node restarts", async (context) => {
  await balanced();
  const [client, provider] = [connect(cluster.url), new JsonRpcProvider(cluster.url, undefined, { cacheTimeout: -1 })];
  context.after(() => provider.destroy());
  provider.pollingInterval = 100;
  const [token, heard] = [await deployToken(client, 1000n), []];
  await new Contract(token.address, token.abi, provider).on("Transfer", (_from, _to, value) => heard.push(value));
  const transfer = (value) =>
    client.writeContract({ ...token, functionName: "transfer", args: [token.address, value] });
  // It makes its filter in the background.
  await until("its first event", async () => (await transfer(0n)) && heard.length);
  await transfer(1n);
  await cluster.restart();
  await balanced();
  await transfer(2n);
  await until("the last event", () => heard.includes(2n));
  assert.deepEqual(heard.filter(Boolean), [1n, 2n]);
});

test("HAProxy finds a request a node, though each of the first two that it reaches dies", async () => {
  const [{ sign }, { leader, followers }] = [await newPayer(), await balanced()];
  const [first, second, dead] = [await sign(0), await sign(1), []];
  const url = await cluster.balance(followers);
  const before = await Promise.all(followers.map(callsAt));
  const replies = post([[SYNC, second]], url);
  replies.catch(() => {});
  try {
    while (dead.length < 2) {
      const holds = async (node, at) => !dead.includes(node) && (await callsAt(node)) > before[at] && node;
      dead.push(await until("the request", async () => (await Promise.all(followers.map(holds))).find(Boolean)));
      await cluster.kill(dead.at(-1));
    }
    await rpc(leader.rpc, SYNC, first);
    const [{ result, error }] = await replies;
    assert.equal(result?.transactionHash ?? error.data, keccak256(second));
  } finally {
    for (const node of dead) cluster.revive(node);
  }
});

// The payment is held up outside the nodes. This keeps the manual's warning and its advice true.
for (const [settings, config, expected] of [
  ["its defaults", {}, "TransactionBlockTimeoutError"],
  ["the manual's setting", { transactionBlockTimeout: 100_000 }, "a receipt"],
]) {
  test(`with ${settings}, web3.js ends a payment that takes over 50 blocks with ${expected}`, async (context) => {
    const [{ key, to, paid }, other, { leader }] = [await newPayer(), await newPayer(), await cluster.whole()];
    const url = await steer(context, async (methods) => {
      if (!methods.includes("eth_sendRawTransaction")) return leader;
      for (let nonce = 0; nonce < 100; nonce++) await rpc(leader.rpc, SYNC, await other.sign(nonce));
      await Promise.race([outcome, sleep(10_000, null, { ref: false })]);
      return leader;
    });
    const web3 = new Web3(url);
    Object.assign(web3.eth, config);
    const from = web3.eth.accounts.wallet.add(key)[0].address;
    const outcome = web3.eth.sendTransaction({ from, to, value: 1 }).then(
      () => "a receipt",
      (error) => error.name,
    );
    assert.equal(await outcome, expected);
    await until("the payment", paid);
  });
}

/** Starts equal payments that leave nothing to vary. Gives how many get a receipt, and the others' errors. */
async function payAlike(url, { key, to }, count) {
  const client = connect(url, privateKeyToAccount(key));
  const pay = () => client.sendTransactionSync({ to, value: 1n, gas: 21_000n, gasPrice: 1_000n });
  const errors = (await Promise.allSettled(Array.from({ length: count }, pay))).flatMap(({ reason }) => reason ?? []);
  return { receipts: count - errors.length, errors };
}

test("viem signs nothing while its fills reach only a recovering node, and asks again first", async (context) => {
  const [payer, { leader, followers }] = [await newPayer(), await cluster.whole()];
  const [crashed, others] = [followers[0], [leader, ...followers.slice(1)]];
  const signal = (name) => others.map(({ pid }) => process.kill(pid, name));
  context.after(() => signal("SIGCONT"));
  await cluster.kill(crashed);
  signal("SIGSTOP");
  cluster.revive(crashed);
  await until("its start", () => rpc(crashed.rpc, "forewarn_status").catch(() => null));
  let fills = 0;
  const url = await steer(context, (methods) =>
    methods.includes("eth_fillTransaction") && ++fills ? crashed : signal("SIGCONT") && leader,
  );
  const { receipts, errors } = await payAlike(url, payer, 2);
  signal("SIGCONT");
  assert.deepEqual([receipts, await payer.paid(), fills], [0, 0, 8]);
  for (const { details } of errors) assert.match(details, /not filled in: the node is recovering/);
});

for (const isSpared of [true, false]) {
  const ending = isSpared ? "dies" : "dies with some of them";
  test(`viem gets as many receipts as it makes of equal payments, while the leader ${ending}`, async () => {
    const [payer, { leader, followers }] = [await newPayer(), await balanced()];
    // With only one other node, HAProxy uses the leader too.
    const paying = payAlike(isSpared ? cluster.url : await cluster.balance([leader, followers[0]]), payer, 40);
    await until("the first payment", async () => Number(await rpc(leader.rpc, "eth_getBalance", payer.to, "latest")));
    await cluster.kill(leader);
    cluster.revive(leader);
    assert.equal((await paying).receipts, await payer.paid());
  });
}

test("known bug: the WebSocket listeners of ethers and web3.js hear nothing after a restart", async (context) => {
  const [{ leader }, heard] = [await balanced(), { ethers: 0, web3: 0 }];
  const url = leader.rpc.replace("http", "ws");
  const [provider, web3] = [new WebSocketProvider(url), new Web3(url)];
  context.after(() => [provider.websocket.terminate(), web3.provider.disconnect()]);
  await provider.on("block", (number) => (heard.ethers = number));
  (await web3.eth.subscribe("newHeads")).on("data", ({ number }) => (heard.web3 = Number(number)));
  await until("a block", () => heard.ethers && heard.web3);
  await cluster.restart();
  const head = async () => Number(await rpc(leader.rpc, "eth_blockNumber"));
  const restarted = await head();
  // The node itself is not silent.
  const [fresh, anew] = [new WebSocketProvider(url), []];
  context.after(() => fresh.websocket.terminate());
  await fresh.on("block", (number) => anew.push(number));
  await until("a new listener to hear more blocks", () => anew.at(-1) > restarted + 3);
  // Expected to fail, and so itself fails once the bug is gone.
  for (const last of Object.values(heard)) {
    assert.throws(() => assert.ok(last > restarted, "known bug H-listeners"), /known bug H-listeners/);
  }
});

test("HAProxy probes a node that is silent on a payment, and in the end says not to sign again", async (context) => {
  let probed;
  const server = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    if (!body.includes(SYNC)) return response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, result: "0x1" }));
    // Only a probe draws a reset from a machine that has lost the connection. Timer 2 is the next one's, in 10 ms.
    const port = (number) => number.toString(16).toUpperCase().padStart(4, "0");
    const { remotePort, localPort } = request.socket;
    const row = new RegExp(`:${port(remotePort)} \\w+:${port(localPort)} 01 \\S+ 02:(\\w+)`);
    do {
      probed = parseInt(readFileSync("/proc/net/tcp", "utf8").match(row)?.[1], 16) <= 200;
      await sleep(50);
    } while (!probed && !request.socket.destroyed);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = await cluster.balance([{ id: 0, rpc: `http://127.0.0.1:${server.address().port}` }], "5s");
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: SYNC, params: ["0x"] });
  const reply = await (await fetch(url, { method: "POST", body })).text();
  assert.deepEqual({ probed, isAdvised: reply.includes("do not sign again") }, { probed: true, isAdvised: true });
});

test("HAProxy says not to sign again when its only node is taken out under a payment", async (context) => {
  let isDead;
  const server = http.createServer(async (request, response) => {
    isDead ||= (await request.toArray()).join("").includes(SYNC);
    if (!isDead) response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, result: "0x1" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  // The larger is not tried again.
  for (const bytes of [100, 200_000]) {
    isDead = false;
    const url = await cluster.balance([{ id: 0, rpc: `http://127.0.0.1:${server.address().port}` }]);
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: SYNC, params: [`0x${"00".repeat(bytes / 2)}`] });
    assert.match(await (await fetch(url, { method: "POST", body })).text(), /do not sign again/);
  }
});

test("HAProxy's health checks show a node its clock", async (context) => {
  const times = [];
  const server = http.createServer((request, response) => {
    if (request.url === "/health?drain") times.push(Number(request.headers["forewarn-time"]));
    response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, result: "0x1" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const began = Date.now();
  await cluster.balance([{ id: 0, rpc: `http://127.0.0.1:${server.address().port}` }]);
  await until("two checks", () => times.length >= 2);
  assert.ok(began <= times[0] && times[0] < times[1] && times[1] <= Date.now(), String(times));
});

test("through HAProxy, a poll whose client has gone takes nothing", async (context) => {
  const [{ sign }, { leader }] = [await newPayer(), await cluster.whole()];
  const [signed, id] = [await sign(0), await rpc(leader.rpc, "eth_newPendingTransactionFilter")];
  await rpc(leader.rpc, SYNC, signed);
  // Stands before the node, and holds the poll up until its client has gone.
  let isOver = false;
  const server = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    if (!body.includes(id)) return response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, result: "0x1" }));
    client.destroy();
    await sleep(1_000);
    if (!request.socket.destroyed) response.end(await (await fetch(leader.rpc, { method: "POST", body })).text());
    isOver = true;
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = await cluster.balance([{ id: 0, rpc: `http://127.0.0.1:${server.address().port}` }]);
  const client = http.request(url, { method: "POST" }).on("error", () => {});
  client.end(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_getFilterChanges", params: [id] }));
  await until("the poll's end", () => isOver);
  const changes = await rpc(leader.rpc, "eth_getFilterChanges", id);
  assert.ok(changes.includes(keccak256(signed)));
});

for (const [how, send] of Object.entries({
  HTTP: (url, body) =>
    http
      .request(url, { method: "POST" })
      .on("error", () => {})
      .end(body),
  WebSocket: async (url, body) => {
    const socket = new WebSocket(url.replace("http", "ws"));
    await once(socket, "open");
    socket.send(body);
    return { destroy: () => socket.terminate() };
  },
})) {
  test(`through HAProxy, a batch whose ${how} client has gone makes its payment, and its poll takes nothing`, async () => {
    const [{ sign, paid }, { leader, followers }] = [await newPayer(), await cluster.whole()];
    const signed = [await sign(0), await sign(1), await sign(2)];
    const id = await rpc(leader.rpc, "eth_newPendingTransactionFilter");
    await rpc(leader.rpc, SYNC, signed[0]);
    const [url, before] = [await cluster.balance([followers[0]]), await callsAt(followers[0])];
    // It waits for nonce 1.
    const calls = [
      { jsonrpc: "2.0", id: 1, method: "eth_getFilterChanges", params: [id] },
      { jsonrpc: "2.0", id: 2, method: SYNC, params: [signed[2]] },
    ];
    const client = await send(url, JSON.stringify(calls));
    await until("the batch", async () => (await callsAt(followers[0])) >= before + calls.length);
    client.destroy();
    await sleep(1_000);
    await rpc(leader.rpc, SYNC, signed[1]);
    await until("its payment", async () => (await paid()) === 3);
    assert.deepEqual(
      await rpc(leader.rpc, "eth_getFilterChanges", id),
      signed.map((raw) => keccak256(raw)),
    );
  });
}

test("through HAProxy, a client that only sends no more gets its receipt", async () => {
  const [{ sign }, { hostname, port }] = [await newPayer(), new URL(cluster.url)];
  await balanced();
  const signed = await sign(0);
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: SYNC, params: [signed] });
  const socket = net.connect(port, hostname);
  socket.end(`POST / HTTP/1.1\r\nhost: n\r\ncontent-length: ${body.length}\r\n\r\n${body}`);
  const reply = (await socket.toArray()).join("");
  assert.equal(JSON.parse(reply.split("\r\n\r\n")[1]).result.transactionHash, keccak256(signed));
});

/** A filter at the leader with one change, and a poll of it. */
async function newPoll() {
  const [{ sign }, { leader }] = [await newPayer(), await balanced()];
  const [signed, id] = [await sign(0), await rpc(leader.rpc, "eth_newPendingTransactionFilter")];
  await rpc(leader.rpc, SYNC, signed);
  const call = { jsonrpc: "2.0", id: 1, method: "eth_getFilterChanges", params: [id] };
  const poll = () =>
    rpc(leader.rpc, "eth_getFilterChanges", id).catch(({ code, message }) => code === -32000 && message);
  const again = () => until("its turn", poll);
  return { sign, call, hash: keccak256(signed), again };
}

test("through HAProxy, a WebSocket that only sends no more gets its poll's changes, and its filter ends", async () => {
  const [{ sign, call, hash, again }, { hostname, port }] = [await newPoll(), new URL(cluster.url)];
  const socket = net.connect(port, hostname);
  const upgrade = "connection: upgrade\r\nupgrade: websocket\r\nsec-websocket-version: 13";
  socket.write(`GET / HTTP/1.1\r\nhost: n\r\n${upgrade}\r\nsec-websocket-key: ${"A".repeat(22)}==\r\n\r\n`);
  await once(socket, "readable");
  // The payment's nonce is early, so the reply waits until the client has closed.
  const body = JSON.stringify([call, { jsonrpc: "2.0", id: 2, method: SYNC, params: [await sign(2), 500] }]);
  // A text frame whose mask is zero.
  const head = Buffer.from([0x81, 0xfe, body.length >> 8, body.length & 0xff, 0, 0, 0, 0]);
  socket.end(Buffer.concat([head, Buffer.from(body)]));
  assert.ok((await socket.toArray()).join("").includes(hash));
  assert.equal(await again(), "filter not found");
});

test("known bug: through HAProxy, a poll over HTTP whose client only sends no more gets no reply", async () => {
  const [{ sign, call, hash, again }, { hostname, port }] = [await newPoll(), new URL(cluster.url)];
  const body = JSON.stringify([call, { jsonrpc: "2.0", id: 2, method: SYNC, params: [await sign(2), 2_000] }]);
  const socket = net.connect(port, hostname);
  socket.end(`POST / HTTP/1.1\r\nhost: n\r\ncontent-length: ${body.length}\r\n\r\n${body}`);
  const reply = (await socket.toArray()).join("");
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.ok(reply.includes(hash), "known bug P-half-closed"), /known bug P-half-closed/);
  assert.match(reply, /do not sign again/);
  assert.ok((await again()).includes(hash));
});

test("known bug: HAProxy does not send a request of over 60 KB again when its node dies", async (context) => {
  const seen = new Set();
  const server = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    if (body.includes(SYNC) && !seen.has(body)) return seen.add(body) && request.socket.destroy();
    response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, result: "0x1" }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const url = await cluster.balance([{ id: 0, rpc: `http://127.0.0.1:${server.address().port}` }]);
  const params = (bytes) => [`0x${"00".repeat(bytes / 2)}`];
  assert.equal(await rpc(url, SYNC, ...params(60_000)), "0x1");
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: SYNC, params: params(200_000) });
  const { status } = await fetch(url, { method: "POST", body });
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.equal(status, 200, "known bug P-large-request"), /known bug P-large-request/);
  assert.equal(status, 502);
});
