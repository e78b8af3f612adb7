// A closed cluster behind the shipped HAProxy: each library with only the role `pay`, deadlines, quotas, removal, TLS and the page.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import * as ethers from "ethers";
import { createWalletClient, encodeFunctionData, http, parseEther, publicActions, webSocket } from "viem";
import { generatePrivateKey, privateKeyToAccount } from "viem/accounts";
import { Web3 } from "web3";

import { launch, lookUp } from "./support/browser.mjs";
import { startCluster } from "./support/cluster.mjs";
import { example } from "./support/manual.mjs";
import { rpc, until } from "./support/rpc.mjs";
import { run } from "./support/run.mjs";
import { binary, chain, connect, deployToken, newAccount, whilePaused } from "./support/setting.mjs";

const cluster = await startCluster("keys");
const { url, dir, operate } = cluster;
const addClient = (name, role, ...more) => operate("add-client", name, "--role", role, ...more);
const socketUrl = (key) => `${url.replace("http", "ws")}/${key}`;

let issuerKey, key, issuer, token, byPath, byPassword;
before(async () => {
  [issuerKey, key] = [await cluster.close(), await addClient("bank", "pay")];
  issuer = connect(`${url}/${issuerKey}`);
  token = await deployToken(issuer, 10n ** 9n);
  [byPath, byPassword] = [`${url}/${key}`, url.replace("//", `//bank:${key}@`)];
});

function viem(transport, secret) {
  const wallet = createWalletClient({ account: privateKeyToAccount(secret), chain, transport }).extend(publicActions);
  return async (to) => {
    const hash = await wallet.writeContract({ ...token, functionName: "transfer", args: [to, 1n] });
    return (await wallet.waitForTransactionReceipt({ hash })).status === "success";
  };
}

function byEthers(provider, secret) {
  const contract = new ethers.Contract(
    token.address,
    token.abi,
    new ethers.NonceManager(new ethers.Wallet(secret, provider)),
  );
  return async (to) => (await (await contract.transfer(to, 1n)).wait()).status === 1;
}

/** Each makes a function that pays one unit, of the token or of ether, and confirms it. */
const PAYERS = {
  "viem, by a header": (secret) =>
    viem(http(url, { fetchOptions: { headers: { Authorization: `Bearer ${key}` } } }), secret),
  "viem, by a password": (secret) => viem(http(byPassword), secret),
  ethers: (secret) => byEthers(new ethers.JsonRpcProvider(byPath), secret),
  "web3.js": (secret) => {
    const { eth } = new Web3(byPath);
    const [{ address: from }] = eth.accounts.wallet.add(secret);
    return async (to) => {
      const data = encodeFunctionData({ ...token, functionName: "transfer", args: [to, 1n] });
      return (await eth.sendTransaction({ from, to: token.address, data })).status === 1n;
    };
  },
  "web3.py": (secret) => async (to) =>
    (await run("python3", ["support/pay.py", byPassword, secret, to, "confirm"])) === "1",
  cast: (secret) => async (to) => {
    const args = ["send", "--json", "--private-key", secret, token.address, "transfer(address,uint256)", to, 1];
    return (
      JSON.parse(await run("node_modules/.bin/cast", args, { ETH_RPC_URL: byPath, FOUNDRY_OFFLINE: "true" })).status ===
      "0x1"
    );
  },
};

async function fundedSecret() {
  const secret = generatePrivateKey();
  const { address } = privateKeyToAccount(secret);
  await issuer.sendTransaction({ to: address, value: parseEther("1") });
  await issuer.writeContract({ ...token, functionName: "transfer", args: [address, 10n ** 6n] });
  return secret;
}

const received = async (address) =>
  Number(
    (await issuer.getBalance({ address })) +
      (await issuer.readContract({ ...token, functionName: "balanceOf", args: [address] })),
  );

test("every library pays and confirms with the role pay alone, through a rolling restart", async (t) => {
  const payers = [];
  for (const [name, make] of Object.entries(PAYERS)) payers.push([name, make(await fundedSecret())]);
  let isOver = false;
  const restart = cluster.restart().finally(() => (isOver = true));
  const keepPaying = async ([name, pay]) => {
    const payee = newAccount().address;
    let paid = 0;
    for (; !isOver || paid < 2; paid++) assert.ok(await pay(payee), name);
    assert.equal(await received(payee), paid, name);
    t.diagnostic(`${name}: ${paid}`);
  };
  await Promise.all([restart, ...payers.map(keepPaying)]);
  for (const node of cluster.nodes) {
    const metrics = await (await fetch(`${node.rpc}/${issuerKey}/metrics`)).text();
    assert.match(metrics, /forewarn_rpc_calls_total/);
    assert.doesNotMatch(metrics, /forewarn_client_refusals_total|fwk_/);
    assert.doesNotMatch(readFileSync(join(dir, `node${node.id}`, "node.log"), "utf8"), /fwk_/);
  }
});

test("viem and ethers do the same on a WebSocket", async () => {
  const [payee, transport, provider] = [
    newAccount().address,
    webSocket(socketUrl(key)),
    new ethers.WebSocketProvider(socketUrl(key)),
  ];
  try {
    assert.ok(await viem(transport, await fundedSecret())(payee));
    assert.ok(await byEthers(provider, await fundedSecret())(payee));
  } finally {
    (await transport({ chain }).value.getRpcClient()).close();
    await provider.destroy();
  }
  assert.equal(await received(payee), 2);
});

test("the manual's payer with deadlines is told the truth, through a rolling restart and a frozen node", async (t) => {
  const { payWithin } = await example("deadlines.md", "deadline.mjs");
  const payers = [];
  while (payers.length < 6) payers.push(connect(byPath, privateKeyToAccount(await fundedSecret())));
  const [to, told] = [newAccount().address, { applied: 0, expired: 0 }];
  let isOver = false;
  const keepPaying = async (payer) => {
    for (let turn = 0; !isOver || turn < 4; turn++)
      told[(await payWithin(payer, { to, value: 1n }, [0, 20, 1000, 20_000][turn % 4])).status]++;
  };
  const trouble = async () => {
    await cluster.restart();
    await whilePaused(cluster.nodes[1], () => sleep(3000));
  };
  await Promise.all([trouble().finally(() => (isOver = true)), ...payers.map(keepPaying)]);
  t.diagnostic(JSON.stringify(told));
  assert.ok(told.applied > 0 && told.expired > 0);
  assert.equal(await received(to), told.applied);
});

test("ethers, web3.js and cast sign a deadline, and show a refusal for lateness", async () => {
  const [secret, to, provider] = [
    await fundedSecret(),
    newAccount().address,
    new ethers.JsonRpcProvider(byPath, 1337, { cacheTimeout: -1 }),
  ];
  const { eth } = new Web3(byPath);
  const [{ address: from }] = eth.accounts.wallet.add(secret);
  const byCast = async (list) => {
    const args = ["send", "--private-key", secret, "--access-list", JSON.stringify(list), "--value", "1", to];
    const env = { ...process.env, ETH_RPC_URL: byPath, FOUNDRY_OFFLINE: "true" };
    const { stdout, stderr } = await promisify(execFile)("node_modules/.bin/cast", args, { env });
    assert.ok(stdout, stderr);
  };
  const within = (ms) => [{ address: ethers.toBeHex(0x4657, 20), storageKeys: [ethers.toBeHex(Date.now() + ms, 32)] }];
  for (const pay of [
    (accessList) => new ethers.Wallet(secret, provider).sendTransaction({ to, value: 1n, accessList }),
    (accessList) => eth.sendTransaction({ from, to, value: 1n, accessList, gas: 25_300 }),
    byCast,
  ]) {
    await assert.rejects(
      async () => pay(within(-1)),
      (error) => !assert.match(error.reason ?? error.message, /transaction expired/),
    );
    await pay(within(60_000));
  }
  assert.equal(await received(to), 3);
});

test("a payer cannot read the ledger, and a stranger can do nothing", async () => {
  const [payer, { address }] = [connect(byPath), issuer.account];
  await assert.rejects(payer.getBalance({ address }), /needs the role read/);
  await assert.rejects(
    payer.readContract({ ...token, functionName: "balanceOf", args: [address] }),
    /needs the role read/,
  );
  await assert.rejects(payer.getLogs(), /needs the role read/);
  await assert.rejects(connect(url).getBlockNumber(), /a client's key is needed/);
  assert.equal((await fetch(`${url}/health`)).status, 200);
});

test("a quota holds for the whole cluster", async (t) => {
  const limited = `${url}/${await addClient("limited", "read", "--reads-per-second", 100)}`;
  const began = performance.now();
  let answered = 0;
  const storm = async () => {
    while (answered < 1000)
      await rpc(limited, "eth_gasPrice").then(
        () => answered++,
        ({ data }) => assert.ok(data.retryAfterMs > 0),
      );
  };
  await Promise.all(Array.from({ length: 16 }, storm));
  const seconds = (performance.now() - began) / 1000;
  t.diagnostic(`${answered} reads in ${seconds.toFixed(2)} s`);
  // Each of five nodes may spend the last bucket. Counted apart, they would need one second.
  assert.ok(seconds > 5, `${seconds} s`);
});

test("a quota, a role and a removal hold through a rolling restart", async (t) => {
  const limited = connect(`${url}/${await addClient("slow", "read", "--reads-per-second", 20)}`);
  const removed = connect(`${url}/${await addClient("removed", "read")}`);
  await operate("remove-client", "removed");
  const [began, price] = [performance.now(), { method: "eth_gasPrice" }];
  let answered = 0;
  const storm = () =>
    limited.request(price, { retryCount: 0 }).then(
      () => answered++,
      ({ details }) => assert.match(details, /^quota exceeded/),
    );
  await cluster.duringRestart(
    ...Array(4).fill(storm),
    () => assert.rejects(removed.request(price), /key/),
    () => assert.rejects(connect(url).request(price), /a client's key is needed/),
    () => assert.rejects(connect(byPath).getLogs(), /needs the role read/),
  );
  const seconds = (performance.now() - began) / 1000;
  t.diagnostic(`${answered} reads in ${seconds.toFixed(2)} s`);
  // Each of five nodes may spend a bucket at first, and one when it is back.
  assert.ok(answered >= 20 && answered <= 20 * (seconds + 10), `${answered} in ${seconds} s`);
});

test("removing a client closes its WebSocket, and no other", async (t) => {
  const ended = await addClient("ended", "read");
  const [own, other] = [ended, key].map((key) => new ethers.WebSocketProvider(socketUrl(key)));
  await Promise.all([own, other].map((provider) => provider.getBlockNumber()));
  const began = performance.now();
  const closed = once(own.websocket, "close").then(([code]) => [code, performance.now() - began]);
  await operate("remove-client", "ended");
  for (const node of cluster.nodes) await assert.rejects(rpc(`${node.rpc}/${ended}`, "eth_chainId"), { code: 4100 });
  const [code, ms] = await closed;
  t.diagnostic(`closed ${ms.toFixed()} ms after the command began`);
  assert.deepEqual([code, await other.send("eth_chainId", [])], [1008, "0x539"]);
  await other.destroy();
});

test("the status page works with a monitor's key, in its path or as a password", async () => {
  const [browser, password] = [await launch(), await addClient("watch", "monitor")];
  try {
    for (const [address, options] of [
      [`${url}/${password}`],
      [url.replace("//", `//watch:${password}@`)],
      [url, { httpCredentials: { username: "watch", password } }],
    ]) {
      const page = await browser.newPage(options);
      await page.goto(address);
      await until("the page", async () => /5 of 5 nodes serving/.test(await page.locator("#summary").innerText()));
      assert.match(await lookUp(page, ethers.ZeroHash), /needs a key with the role pay or read/);
      await page.click("text=metrics");
      await until("the metrics", async () => /forewarn_client_calls_total/.test(await page.content().catch(() => "")));
    }
  } finally {
    await browser.close();
  }
});

test("pay, export and bench reach a balancer's TLS with a key, and check its certificate", async () => {
  const [pem, secure] = [join(dir, "balancer.pem"), new URL(url.replace("http://127.0.0.1", "https://127.0.0.3"))];
  const extensions = ["subjectAltName=IP:127.0.0.3", "basicConstraints=CA:FALSE"].flatMap((it) => ["-addext", it]);
  await run("openssl", [
    "req",
    "-x509",
    "-newkey",
    "rsa:2048",
    "-nodes",
    "-subj",
    "/CN=test",
    "-keyout",
    `${pem}.key`,
    "-out",
    pem,
    ...extensions,
  ]);
  cluster.reload(url, `frontend tls from common\n bind ${secure.host} ssl crt ${pem}\n default_backend tries\n`);
  const env = { SSL_CERT_FILE: pem, FOREWARN_CLIENT_KEY: issuerKey };
  const exporting = ["export", "--rpc", secure, "--to", 1];
  const lines = await until("TLS", () => run(binary, exporting, env).catch(() => null));
  assert.equal(lines.split("\n").length, 2);
  const payee = newAccount().address;
  const paying = ["pay", "--rpc", `${secure}${key}`, "--to", payee, "--value", 1];
  await run(binary, paying, { SSL_CERT_FILE: pem });
  await assert.rejects(run(binary, paying), ({ stderr }) => /certificate/.test(stderr) && !stderr.includes(key));
  assert.equal(await received(payee), 1);
  // It reads the chain, and finds that its own wallets are not there.
  const loading = ["bench", "--endpoints", secure, "--wallets", 100, "--slots", 1000, "--rate", 10, "--seconds", 1];
  await assert.rejects(run(binary, loading, env), ({ stderr }) => /genesis|state/.test(stderr));
  await assert.rejects(run(binary, loading, { SSL_CERT_FILE: pem }), /HTTP 401/);
  await assert.rejects(run(binary, loading), /certificate/);
});
