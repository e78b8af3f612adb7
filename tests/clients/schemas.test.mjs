// Replies against the OpenRPC schemas of ethereum/execution-apis.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import Ajv from "ajv";
import { encodeFunctionData, toHex } from "viem";
import { parse } from "yaml";

import { rpc } from "./support/rpc.mjs";
import { balancer, connect, deployToken, newAccount } from "./support/setting.mjs";

/** Every method of the specification that is left out, and why. */
const NOT_SERVED = {
  eth_getProof: "there is no state trie",
  eth_sign: "a node holds no keys",
  eth_signTransaction: "a node holds no keys",
  eth_sendTransaction: "a node holds no keys",
  eth_getBlockAccessList: "it belongs to a later fork",
  eth_config: "it describes fork schedules and system contracts, and there are none",
  eth_capabilities: "not written",
};

const root = process.env.FOREWARN_CONFORMANCE;

function load(folder) {
  const path = join(root, "execution-apis/src", folder);
  return readdirSync(path).map((file) => parse(readFileSync(join(path, file), "utf8")));
}

/** Calls that between them reach every method, and every shape of transaction and receipt. */
async function calls() {
  const client = connect(balancer);
  const [from, to] = [client.account.address, newAccount().address];
  const filter = { fromBlock: toHex(await client.getBlockNumber()) };
  const makers = [["eth_newFilter", filter], ["eth_newBlockFilter"], ["eth_newPendingTransactionFilter"]];
  const filters = await Promise.all(makers.map((call) => rpc(balancer, ...call)));
  const token = await deployToken(client, 100n);
  const transfer = (amount) => ({
    to: token.address,
    data: encodeFunctionData({ ...token, functionName: "transfer", args: [to, amount] }),
  });
  const authorization = await client.signAuthorization({ account: newAccount(), contractAddress: to });
  const receipts = [];
  for (const fields of [
    { ...transfer(1n), type: "legacy" },
    { ...transfer(1n), type: "eip2930", accessList: [{ address: to, storageKeys: [toHex(1, { size: 32 })] }] },
    { ...transfer(1n), authorizationList: [authorization] },
    { ...transfer(999n), gas: 100_000n },
    { data: "0x00" },
  ]) {
    receipts.push(await rpc(balancer, "eth_getTransactionReceipt", await client.sendTransaction(fields)));
  }
  const raw = await client.signTransaction(await client.prepareTransactionRequest({ to }));
  const nowhere = toHex(1, { size: 32 });
  const missing = { transactionHash: nowhere, blockHash: nowhere, blockNumber: "0xffffffff" };
  const plain = `eth_chainId eth_syncing eth_coinbase eth_accounts eth_blockNumber net_version eth_gasPrice
    eth_baseFee eth_blobBaseFee eth_maxPriorityFeePerGas`;
  return [
    ...plain.split(/\s+/).map((method) => [method]),
    ...makers,
    ...filters.map((id) => ["eth_getFilterChanges", id]),
    ["eth_getFilterLogs", filters[0]],
    ["eth_uninstallFilter", filters[0]],
    ["eth_getLogs", filter],
    ["eth_feeHistory", "0x4", "latest", [10, 90]],
    ["eth_getBlockByNumber", "earliest", false],
    ["eth_getStorageAt", token.address, "0x2", "latest"],
    ["eth_getStorageValues", { [token.address]: ["0x02"] }],
    ["eth_sendRawTransaction", raw],
    ...["eth_getBalance", "eth_getTransactionCount", "eth_getCode"].map((method) => [method, token.address, "latest"]),
    ...["eth_call", "eth_estimateGas", "eth_createAccessList"].map((method) => [method, { from, ...transfer(1n) }]),
    ["eth_createAccessList", { from, ...transfer(999n) }],
    ...["0x0", "0x1", "0x2"].map((type) => ["eth_fillTransaction", { from, type, ...transfer(1n) }]),
    ...[true, false].map((flag) => {
      const calls = [transfer(1n), transfer(999n), { to, value: "0x1" }, { data: "0xfe", gas: "0x20000" }];
      const blockStateCalls = [{}, { calls: calls.map((call) => ({ from, ...call })) }];
      return ["eth_simulateV1", { blockStateCalls, traceTransfers: flag, returnFullTransactions: flag }];
    }),
    ["eth_fillTransaction", { from, data: "0x00" }],
    ...[...receipts, missing].flatMap(({ transactionHash, blockHash, blockNumber }) => [
      ["eth_getTransactionByHash", transactionHash],
      ["eth_getTransactionReceipt", transactionHash],
      ["eth_getBlockByHash", blockHash, true],
      ["eth_getBlockByNumber", blockNumber, false],
      ["eth_getBlockReceipts", blockNumber],
      ["eth_getBlockTransactionCountByHash", blockHash],
      ["eth_getBlockTransactionCountByNumber", blockNumber],
      ["eth_getTransactionByBlockHashAndIndex", blockHash, "0x0"],
      ["eth_getTransactionByBlockNumberAndIndex", blockNumber, "0x0"],
    ]),
  ];
}

test("every reply fits its schema", { skip: !root && "FOREWARN_CONFORMANCE is not set" }, async () => {
  const components = { schemas: Object.assign({}, ...load("schemas")) };
  const ajv = new Ajv({ strict: false, validateSchema: false, logger: false });
  const methods = new Map(
    load("eth")
      .flat()
      .map(({ name, result }) => [name, result.schema]),
  );
  const checked = new Set();
  for (const [method, ...params] of await calls()) {
    const result = await rpc(balancer, method, ...params);
    const validate = ajv.compile({ ...methods.get(method), components });
    assert.ok(validate(result), `${method}: ${ajv.errorsText(validate.errors)}\n${JSON.stringify(result)}`);
    checked.add(method);
  }
  assert.deepEqual([...checked, ...Object.keys(NOT_SERVED)].sort(), [...methods.keys()].sort());
});
