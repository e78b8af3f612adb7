import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";

import { balancer, key, newAccount, token } from "./support/setting.mjs";

async function cast(...args) {
  // cast asks a public service for the names of selectors. So it runs offline, and no test makes a
  // send revert, where it may ask regardless.
  const env = { ...process.env, ETH_RPC_URL: balancer, FOUNDRY_OFFLINE: "true" };
  const { stdout, stderr } = await promisify(execFile)("node_modules/.bin/cast", args.map(String), { env });
  // The npm wrapper does not pass on the exit code.
  assert.ok(stdout, stderr);
  return stdout.trim();
}

const send = async (...args) => JSON.parse(await cast("send", "--json", "--private-key", key, ...args));

test("deploys a token, pays, and reads its events and history", async () => {
  const payee = newAccount().address;
  const { contractAddress } = await send("--create", token.bytecode, "constructor(uint256)", 1000);
  const pay = (amount, ...options) => send(...options, contractAddress, "transfer(address,uint256)", payee, amount);
  const receipts = [await pay(1), await pay(2, "--legacy"), await pay(3, "--sync")];
  assert.deepEqual(
    receipts.map(({ status }) => status),
    ["0x1", "0x1", "0x1"],
  );

  const balance = (...options) => cast("call", ...options, contractAddress, "balanceOf(address)(uint256)", payee);
  assert.equal(await balance(), "6");
  assert.equal(await balance("--block", Number(receipts[1].blockNumber)), "3");
  const transfer = "Transfer(address indexed from, address indexed to, uint256 value)";
  const logs = await cast("logs", "--json", "--from-block", 0, "--address", contractAddress, transfer, "", payee);
  assert.deepEqual(
    JSON.parse(logs).map(({ data }) => Number(data)),
    [1, 2, 3],
  );
});

test("pays ether, inspects the payment and replays it", async () => {
  const payee = newAccount().address;
  const { transactionHash, blockHash, blockNumber } = await send(payee, "--value", "2ether");
  assert.equal(await cast("balance", "--ether", payee), "2.000000000000000000");
  assert.equal(await cast("tx", transactionHash, "to"), payee);
  assert.equal(await cast("receipt", transactionHash, "gasUsed"), "21000");
  assert.equal(await cast("block", String(Number(blockNumber)), "--field", "hash"), blockHash);
  assert.ok(Number(await cast("block", "latest", "--field", "number")) >= Number(blockNumber));
  assert.match(await cast("run", transactionHash), /successfully executed.*Gas used: 21000/s);
});
