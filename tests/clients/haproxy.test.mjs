// The manual's way to send many payments, through the shipped HAProxy configuration. It has a
// cluster of its own, whose nodes it kills.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import http from "node:http";
import { connect as dial, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { keccak256, parseEther } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import WebSocket from "ws";

import { startCluster } from "./support/cluster.mjs";
import { example } from "./support/manual.mjs";
import { rpc, until } from "./support/rpc.mjs";
import { connect, newAccount } from "./support/setting.mjs";

const ROUND = 1000;

const cluster = await startCluster("haproxy");
const { url, whole } = cluster;
const { sendAll } = await example("payments.md", "send-all.mjs");
const libraries = {
  viem: await example("payments.md", "with-viem.mjs"),
  ethers: await example("payments.md", "with-ethers.mjs"),
};
const balance = async (address) => BigInt(await rpc(url, "eth_getBalance", address, "pending"));

async function newBank(name, funds = parseEther("1")) {
  const key = generatePrivateKey();
  const { address } = privateKeyToAccount(key);
  await connect(url).sendTransactionSync({ to: address, value: funds });
  return { name, address, to: newAccount().address, ...libraries[name].connect(url, key) };
}

const payments = ({ to }, count) => Array.from({ length: count }, () => ({ to, value: 1n, gas: 21_000n }));

function assertReceipted(receipts, signed) {
  assert.deepEqual(
    receipts.map(({ transactionHash, status }) => [transactionHash, status]),
    signed.map((raw) => [keccak256(raw), "0x1"]),
  );
}

test("it follows a node's name to a new address", async (t) => {
  const node = new URL(cluster.nodes[0].rpc);
  let host = 1;
  const dns = createSocket("udp4").on("message", (query, asker) => {
    const end = query.indexOf(0, 12) + 5;
    const record = query[end - 3] === 1 ? [0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4, 127, 0, 0, host] : [];
    const head = [query[0], query[1], 0x81, 0x80, 0, 1, 0, record.length && 1, 0, 0, 0, 0];
    dns.send(Buffer.from([...head, ...query.subarray(12, end), ...record]), asker.port, asker.address);
  });
  await once(dns.bind(0, "127.0.0.1"), "listening");
  const forward = (client) => {
    const own = dial(node.port, node.hostname);
    for (const side of [client, own]) side.on("error", () => {}).unref();
    client.pipe(own).pipe(client);
  };
  const moved = createServer(forward);
  await once(moved.listen(node.port, "127.0.0.77"), "listening");
  t.after(() => [dns, moved].map((server) => server.close()));

  const named = { id: 0, rpc: `http://localhost:${node.port}` };
  const balancer = await cluster.balance([named], undefined, `127.0.0.1:${dns.address().port}`);
  let hasMoved = false;
  moved.once("connection", () => (hasMoved = true));
  host = 77;
  await until("the new address", async () => hasMoved);
  await until("an answer from there", () => rpc(balancer, "eth_blockNumber").catch(() => null));
});

test("known bug: HAProxy takes the shipped file on a machine with no resolv.conf", () => {
  const shipped = fileURLToPath(new URL("../../packaging/haproxy.cfg", import.meta.url));
  // Only this process sees the empty folder.
  const check = (setUp) => {
    const script = `program=$(command -v haproxy); mount -t tmpfs none /etc; ${setUp}; exec "$program" -c -f "$0"`;
    return spawnSync("unshare", ["--map-root-user", "--mount", "sh", "-ec", script, shipped], { encoding: "utf8" });
  };
  const [sound, bare] = ["echo nameserver 127.0.0.1 >/etc/resolv.conf", "true"].map(check);
  assert.equal(sound.status, 0, sound.stderr);
  // Expected to fail, and so itself fails once the bug is gone.
  assert.throws(() => assert.equal(bare.status, 0, "known bug H30-resolv-conf"), /known bug H30-resolv-conf/);
  assert.match(bare.stderr, /resolv\.conf/);
});

// After any other error viem prepares a payment by itself, and equal ones are made once.
test("a request of fills alone that no node answers gets error 3, and no other request does", async (t) => {
  const node = http.createServer(async (request, response) => {
    const body = (await request.toArray()).join("");
    if (body.includes("dies")) request.socket.destroy();
    else if (body.includes("hands back")) response.writeHead(503).end("busy");
    else if (!body.includes("hangs")) response.end(JSON.stringify({ jsonrpc: "2.0", id: 1, result: "0x1" }));
  });
  await once(node.listen(0, "127.0.0.1"), "listening");
  t.after(() => node.close().closeAllConnections());
  const own = await cluster.balance([{ id: 0, rpc: `http://127.0.0.1:${node.address().port}` }]);
  const ask = async (fault, ...methods) => {
    const calls = methods.map((method, id) => ({ jsonrpc: "2.0", id, method, params: [fault] }));
    const response = await fetch(own, { method: "POST", body: JSON.stringify(calls[1] ? calls : calls[0], null, 1) });
    return response.text();
  };
  const FILL = "eth_fillTransaction";
  const fills = ["dies", "hands back", "hangs"].flatMap((fault) => [ask(fault, FILL), ask(fault, FILL, FILL)]);
  const others = ["eth_sendRawTransaction", "eth_call", "eth_feeHistory"].map((method) => ask("dies", FILL, method));
  for (const reply of await Promise.all(fills)) assert.match(reply, /"error":\{"code":3,"message":"not filled in: /);
  for (const reply of await Promise.all(others)) assert.match(reply, /^The outcome is not known/);
  assert.equal(await rpc(own, FILL, "works"), "0x1");
});

test("a subscription works through it", async () => {
  const socket = new WebSocket(url.replace("http", "ws"));
  await once(socket, "open");
  socket.send(JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_subscribe", params: ["newHeads"] }));
  const messages = [];
  socket.on("message", (message) => messages.push(JSON.parse(message)));
  await until("a head", () => messages.some((message) => message.params?.result.number));
  socket.close();
});

test("the leader gets no requests while two other nodes are in service", async () => {
  const { leader } = await whole();
  const roles = async (via) => {
    const asked = Array.from({ length: 20 }, () => rpc(via, "forewarn_status"));
    return new Set((await Promise.all(asked)).map(({ role }) => role));
  };
  await until("the leader's draining", async () => !(await roles(url)).has("leader"));
  const pair = await cluster.balance([leader, cluster.nodes.find((node) => node.rpc !== leader.rpc)]);
  await sleep(1_500);
  assert.deepEqual(await roles(pair), new Set(["leader", "follower"]));
});

test("a payment that waits in it outlasts a reload", async () => {
  const [bank, { leader }] = [await newBank("viem"), await whole()];
  const [own, signed] = [await cluster.balance([leader]), await bank.sign(payments(bank, 2))];
  const metric = async () =>
    (await (await fetch(`${leader.rpc}/metrics`)).text()).match(/^forewarn_rpc_calls_total.*/m)[0];
  const [before, send] = [await metric(), (via, raw) => rpc(via, "eth_sendRawTransactionSync", raw)];
  const waiting = send(own, signed[1]).catch((error) => error);
  await until("its arrival", async () => (await metric()) !== before);
  const { old } = cluster.reload(own);
  const ended = once(old, "exit");
  let said = "";
  old.stderr.on("data", (chunk) => (said += chunk));
  await until("the old one's stopping", () => /Proxy \S+ stopped/.test(said));
  await send(leader.rpc, signed[0]);
  // On a slow machine its wait may have ended, and that is an answer too.
  const answer = await waiting;
  assert.ok(answer.status === "0x1" || /nonce too high/.test(answer.message), answer);
  assert.deepEqual(await ended, [0, null]);
  await until("the new one", () => rpc(own, "eth_blockNumber").catch(() => null));
});

test("it serves on after a reload that cannot bind an address", async () => {
  const { leader } = await whole();
  const own = await cluster.balance([leader]);
  const { next } = cluster.reload(own, `frontend taken from common\n    bind ${new URL(leader.rpc).host}\n`);
  assert.notEqual((await once(next, "exit"))[0], 0);
  await until("the old one", () => rpc(own, "eth_blockNumber").catch(() => null));
});

for (const name of Object.keys(libraries)) {
  test(`${name} pays once when all is sent twice, as after a crash`, async () => {
    const bank = await newBank(name);
    const signed = await bank.sign(payments(bank, 100));
    for (const receipts of await Promise.all([0, 1].map(() => sendAll(bank.call, signed)))) {
      assertReceipted(receipts, signed);
    }
    assert.equal(await balance(bank.to), 100n);
  });

  test(`${name} stops at stored bytes that are not hex`, { timeout: 60_000 }, async () => {
    const bank = await newBank(name);
    const signed = await bank.sign(payments(bank, 3));
    await assert.rejects(sendAll(bank.call, signed.with(1, `${signed[1]}0`)), /payment 1 is invalid/);
    assert.equal(await balance(bank.to), 1n);
  });

  test(`${name} stops at a payment without funds, and goes on once it has them`, async () => {
    const bank = await newBank(name);
    const list = payments(bank, 20).with(10, { to: bank.to, value: parseEther("2"), gas: 21_000n });
    const signed = await bank.sign(list);
    await assert.rejects(sendAll(bank.call, signed), /payment 10 is invalid/);
    assert.equal(await balance(bank.to), 10n);
    await connect(url).sendTransactionSync({ to: bank.address, value: parseEther("2") });
    assertReceipted(await sendAll(bank.call, signed), signed);
    assert.equal(await balance(bank.to), parseEther("2") + 19n);
  });
}

test("with no leader it serves reads of named blocks, and no old `latest`", { timeout: 300_000 }, async () => {
  const bank = await newBank("viem");
  const [raw] = await bank.sign(payments(bank, 1));
  const { blockNumber } = await rpc(url, "eth_sendRawTransactionSync", raw);
  const [survivor, ...lost] = cluster.nodes;
  await rpc(survivor.rpc, "eth_getBalance", bank.to, "pending");
  await Promise.all(lost.map(cluster.kill));
  const read = (block) => rpc(url, "eth_getBalance", bank.to, block).catch((error) => error);
  await until("the node's leaving", async () => (await fetch(`${survivor.rpc}/health?drain`)).status === 503);
  await until("a refusal", async () => /name a block/.test((await read("latest")).message));
  assert.equal(await read(blockNumber), "0x1");
  for (const node of lost) cluster.revive(node);
  await whole();
  await until("its return", async () => (await read("latest")) === "0x1");
});

test("each payment is made once, during kills and a rolling restart", { timeout: 600_000 }, async (context) => {
  const banks = [await newBank("viem"), await newBank("ethers")];
  let isOver = false;
  const run = async (bank) => {
    Object.assign(bank, { paid: 0, inFlight: 0, errors: {} });
    const call = async (...args) => {
      bank.inFlight++;
      try {
        return await bank.call(...args);
      } catch (error) {
        const cause = (error.error ?? error).code ?? error.name;
        bank.errors[cause] = (bank.errors[cause] ?? 0) + 1;
        throw error;
      } finally {
        bank.inFlight--;
      }
    };
    while (!isOver) {
      // Until something is sent, a failure costs nothing.
      const signed = await until("a nonce", () => bank.sign(payments(bank, ROUND)).catch(() => null));
      assertReceipted(await sendAll(call, signed), signed);
      bank.paid += ROUND;
    }
  };
  const busy = () => until("calls in flight", () => banks.every(({ inFlight }) => inFlight >= 32));
  const faults = async () => {
    for (const pick of [({ followers }) => followers[0], ({ leader }) => leader]) {
      const node = pick(await whole());
      await busy();
      process.kill(node.pid, "SIGKILL");
      const paid = banks.map((bank) => bank.paid);
      await until("payments without it", () => banks.every((bank, at) => bank.paid > paid[at]));
      cluster.revive(node);
    }
    await whole();
    await busy();
    await cluster.restart();
  };
  await Promise.all([...banks.map(run), faults().finally(() => (isOver = true))]);

  await whole();
  for (const { name, address, to, paid, errors } of banks) {
    context.diagnostic(`${name}: ${paid} payments; errors by code: ${JSON.stringify(errors)}`);
    assert.equal(await balance(to), BigInt(paid));
    assert.equal(Number(await rpc(url, "eth_getTransactionCount", address, "pending")), paid);
  }
});
