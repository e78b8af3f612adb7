// Ponder, a bundler, simulations and the page's look-up: with keys and a block interval, through the shipped
// HAProxy configuration, while every node restarts.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { copyFileSync, mkdirSync, openSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { delimiter, join, resolve } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { encodeFunctionData, http, keccak256, parseEther, toHex } from "viem";
import {
  createBundlerClient,
  getUserOperationHash,
  toPackedUserOperation,
  toSmartAccount,
} from "viem/account-abstraction";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";

import { launch, lookUp } from "./support/browser.mjs";
import { startCluster } from "./support/cluster.mjs";
import { blocks, example, exampleFile } from "./support/manual.mjs";
import { until } from "./support/rpc.mjs";
import { chain, connect, deployToken, key, newAccount, scratch } from "./support/setting.mjs";

const INTERVAL_MS = 200;
const LONG = { timeout: 600_000 };
const [EXECUTOR_KEY, UTILITY_KEY] = [generatePrivateKey(), generatePrivateKey()];
const [folder, modules] = [join(scratch, "programs"), resolve("tools/node_modules")];
mkdirSync(join(folder, "src/api"), { recursive: true });
symlinkSync(modules, join(folder, "node_modules"));
const save = (name, content) => writeFileSync(join(folder, name), content);

const alloc = {};
for (const secret of [key, EXECUTOR_KEY, UTILITY_KEY])
  alloc[privateKeyToAddress(secret)] = { balance: toHex(10n ** 24n) };
save(
  "genesis.json",
  JSON.stringify({ config: { chainId: chain.id, cancunTime: 0, pragueTime: 0, osakaTime: 0 }, alloc }),
);
const cluster = await startCluster("tools", [
  "--genesis",
  join(folder, "genesis.json"),
  "--min-block-interval",
  `${INTERVAL_MS}ms`,
]);
const addClient = (name, roles) => cluster.operate("add-client", name, "--role", roles);
const url = `${cluster.url}/${await cluster.close()}`;
const client = connect(url);
const token = await deployToken(client, 10n ** 9n);

/** Runs a command of the tools until the test ends. Gives its URL once `path` is served. */
async function serve(context, command, path, more) {
  const PORT = cluster.sparePort();
  const PATH = join(modules, ".bin") + delimiter + process.env.PATH;
  const [env, log] = [{ PATH, PORT, LEDGER: cluster.url, ...more }, openSync(join(folder, `${PORT}.log`), "w")];
  const child = spawn("bash", ["-c", `exec ${command}`], { cwd: folder, env, stdio: ["ignore", log, log] });
  context.after(() => child.kill("SIGKILL"));
  const own = `http://127.0.0.1:${PORT}`;
  await until(command, async () => (await fetch(own + path).catch(() => null))?.ok);
  return own;
}

const { PONDER_NODE } = process.env;
const PONDER = { ...LONG, skip: !PONDER_NODE && "PONDER_NODE names no Node.js 22" };

test("Ponder follows 100 payments a second, and indexes each once", PONDER, async (context) => {
  copyFileSync(exampleFile("tools.md", "ponder.config.ts"), join(folder, "ponder.config.ts"));
  save("package.json", '{"type": "module"}');
  save(
    "ponder.schema.ts",
    `import { onchainTable } from "ponder";
    export const seen = onchainTable("seen", (column) => ({ hash: column.hex().primaryKey() }));`,
  );
  save(
    "src/index.ts",
    `import { ponder } from "ponder:registry";
    import { seen } from "ponder:schema";
    ponder.on("Coin:Transfer", async ({ event, context }) => {
      if (event.args.value === 1n) await context.db.insert(seen).values({ hash: event.transaction.hash });
    });`,
  );
  save(
    "src/api/index.ts",
    `import { db } from "ponder:api";
    import { seen } from "ponder:schema";
    import { Hono } from "hono";
    export default new Hono().get("/seen", async (reply) => reply.json(await db.select().from(seen)));`,
  );
  const env = {
    API_KEY: await addClient("ponder", "read"),
    CHAIN_ID: chain.id,
    COIN: token.address,
    PONDER_NODE,
    PONDER_TELEMETRY_DISABLED: 1,
  };
  const command = '"$PONDER_NODE" node_modules/.bin/ponder start --schema test --hostname 127.0.0.1';
  const ponder = await serve(context, command, "/ready", env);
  const get = async (path) => (await fetch(ponder + path)).json();

  const { sendAll } = await example("payments.md", "send-all.mjs");
  const bank = (await example("payments.md", "with-viem.mjs")).connect(url, key);
  const data = encodeFunctionData({ ...token, functionName: "transfer", args: [newAccount().address, 1n] });
  const signed = await bank.sign(Array(1500).fill({ to: token.address, data, gas: 100_000n }));
  const first = await client.getBlock();
  await Promise.all([
    cluster.restart(),
    ...signed.map((raw, at) => sleep(10 * at).then(() => sendAll(bank.call, [raw]))),
  ]);
  const last = await client.getBlock();
  const [made, ms] = [Number(last.number - first.number), last.timestampMillis - first.timestampMillis];
  context.diagnostic(
    `${made} blocks in ${ms} ms; Ponder is ${Number(last.number) - (await get("/status")).ledger.block.number} behind`,
  );
  // A new leader may cut one early.
  assert.ok(made <= ms / INTERVAL_MS + 10);

  await until("Ponder", async () => (await get("/seen")).length >= signed.length);
  assert.deepEqual((await get("/seen")).map(({ hash }) => hash).sort(), signed.map((raw) => keccak256(raw)).sort());
});

const artifact = (name) =>
  JSON.parse(
    readFileSync(`../../contracts/published/node_modules/@account-abstraction/contracts/artifacts/${name}.json`),
  );

async function deploy(name, ...args) {
  const { abi, bytecode } = artifact(name);
  const hash = await client.deployContract({ abi, bytecode, args });
  return { abi, address: (await client.getTransactionReceipt({ hash })).contractAddress };
}

/** The reference wallet, which its first operation deploys. */
async function simpleAccount(entryPoint) {
  const [factory, owner] = [await deploy("SimpleAccountFactory", entryPoint.address), newAccount()];
  const args = [owner.address, 0n];
  const sender = await client.readContract({ ...factory, functionName: "getAddress", args });
  const factoryData = encodeFunctionData({ ...factory, functionName: "createAccount", args });
  return toSmartAccount({
    client,
    entryPoint: { ...entryPoint, version: "0.7" },
    getAddress: () => sender,
    getFactoryArgs: () => ({ factory: factory.address, factoryData }),
    encodeCalls: ([{ to, value }]) =>
      encodeFunctionData({ ...artifact("SimpleAccount"), functionName: "execute", args: [to, value, "0x"] }),
    getStubSignature: () => owner.signMessage({ message: "" }),
    signUserOperation(operation) {
      const terms = { chainId: chain.id, entryPointAddress: entryPoint.address, entryPointVersion: "0.7" };
      return owner.signMessage({
        message: { raw: getUserOperationHash({ ...terms, userOperation: { ...operation, sender } }) },
      });
    },
  });
}

test("Alto bundles operations, and each pays once", LONG, async (context) => {
  await cluster.operate("install-contracts");
  const [entryPoint, to] = [await deploy("EntryPoint"), newAccount().address];
  const account = await simpleAccount(entryPoint);
  await client.sendTransaction({ to: account.address, value: parseEther("100") });
  const env = {
    API_KEY: await addClient("alto", "pay,read"),
    ENTRY_POINT: entryPoint.address,
    EXECUTOR_KEY,
    UTILITY_KEY,
  };
  const alto = await serve(context, blocks("tools.md", "sh")[0], "/health", env);
  const bundler = createBundlerClient({ account, client, transport: http(alto), pollingInterval: 100 });
  let paid = 0n;
  const pay = async () => {
    const { fast } = await bundler.request({ method: "pimlico_getUserOperationGasPrice", params: [] });
    const fees = Object.fromEntries(Object.entries(fast).map(([name, fee]) => [name, BigInt(fee)]));
    const hash = await bundler.sendUserOperation({ calls: [{ to, value: 1n }], ...fees });
    assert.ok((await bundler.waitForUserOperationReceipt({ hash })).success);
    paid++;
  };
  await pay();
  await cluster.duringRestart(pay);
  context.diagnostic(`${paid} operations`);
  assert.equal(await client.getBalance({ address: to }), paid);
});

test("the page does not call an operation paid that failed in a bundle", LONG, async (context) => {
  const [entryPoint, to, browser] = [await deploy("EntryPoint"), newAccount().address, await launch()];
  context.after(() => browser.close());
  const [account, page] = [await simpleAccount(entryPoint), await browser.newPage()];
  await client.sendTransaction({ to: account.address, value: parseEther("1") });
  await page.goto(url);
  const bundle = async (value) => {
    const operation = {
      sender: account.address,
      nonce: await account.getNonce(),
      callData: await account.encodeCalls([{ to, value }]),
      ...(await account.getFactoryArgs()),
      ...{ callGasLimit: 100_000n, verificationGasLimit: 500_000n, preVerificationGas: 0n },
      ...{ maxFeePerGas: 1n, maxPriorityFeePerGas: 1n },
    };
    const packed = toPackedUserOperation({ ...operation, signature: await account.signUserOperation(operation) });
    const hash = await client.writeContract({ ...entryPoint, functionName: "handleOps", args: [[packed], to] });
    assert.equal((await client.waitForTransactionReceipt({ hash })).status, "success");
    return [hash, await client.request({ method: "eth_getRawTransactionByHash", params: [hash] })];
  };
  for (const text of await bundle(1n)) assert.match(await lookUp(page, text), /^Applied.*No operation failed/);
  for (const text of await bundle(parseEther("2"))) {
    assert.match(await lookUp(page, text), new RegExp(`^Applied.*1 of its 1 .*${account.address} failed`, "is"));
  }
});

test("viem simulates and hears geth's words, and the page looks a payment up", LONG, async (context) => {
  const [to, browser] = [newAccount().address, await launch()];
  context.after(() => browser.close());
  const transfer = (amount) => ({ to: token.address, abi: token.abi, functionName: "transfer", args: [to, amount] });
  const [page, hash] = [
    await browser.newPage(),
    await client.writeContract({ ...token, functionName: "transfer", args: [to, 2n] }),
  ];
  await page.goto(url);
  const calls = [transfer(5n), { ...transfer(), functionName: "balanceOf", args: [to] }, transfer(10n ** 18n)];
  await cluster.duringRestart(
    async () => {
      const { results } = await client.simulateCalls({ account: client.account, calls });
      assert.equal(results[1].result, 7n);
      assert.match(results[2].error.message, /ERC20InsufficientBalance/);
    },
    () => assert.rejects(client.call({ data: "0x50" }), /stack underflow \(0 <=> 1\)/),
    () => assert.rejects(client.call({ to: `0x${"9".padStart(40, "0")}`, data: "0x01" }), /invalid input length/),
    async () => assert.match(await lookUp(page, hash), /^Paid/),
  );
  const payer = connect(`${cluster.url}/${await addClient("payer", "pay")}`);
  await assert.rejects(payer.simulateCalls({ calls }), /unauthorized/);
});
