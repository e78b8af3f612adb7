// What users of similar ledgers have reported, tried on a real cluster. Each test names its thread.
// Log limits and the forms of the sync call's timeout are in crates/rpc/tests.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { keccak256, parseEther, toHex } from "viem";

import { knownFor } from "./support/repeats.mjs";
import { rpc } from "./support/rpc.mjs";
import { balancer, chain, connect, followers, newAccount, whilePaused } from "./support/setting.mjs";

const SYNC = "eth_sendRawTransactionSync";
const follower = (turn) => followers[turn % followers.length].rpc;

/** A new account with an ether, and a way to sign its payments to a new payee. */
async function newPayer() {
  const [account, to] = [newAccount(), newAccount().address];
  await connect(balancer).sendTransactionSync({ to: account.address, value: parseEther("1") });
  const sign = (nonce, value = 1n) =>
    account.signTransaction({ chainId: chain.id, nonce, to, value, gas: 21_000n, maxFeePerGas: 10_000n });
  return { from: account.address, to, sign };
}

// cowprotocol/services#64, ethereum-optimism/optimism#21665
test("the pending nonce is right on every follower as soon as any has accepted a payment", async () => {
  const { from, sign } = await newPayer();
  for (let nonce = 0; nonce < 40; nonce++) {
    await rpc(follower(nonce), "eth_sendRawTransaction", await sign(nonce));
    const counts = followers.map((node) => rpc(node.rpc, "eth_getTransactionCount", from, "pending"));
    assert.deepEqual(
      await Promise.all(counts),
      followers.map(() => toHex(nonce + 1)),
    );
  }
});

// x402-foundation/x402#2202, wevm/viem#1378, ethereum/go-ethereum#24078
test("a follower that slept through a payment does not answer from before it", async () => {
  const { from, to, sign } = await newPayer();
  const ask = (...call) => rpc(follower(0), ...call);
  const { receipt, answers } = await whilePaused(followers[0], async () => {
    const receipt = await rpc(follower(1), SYNC, await sign(0));
    const { blockNumber } = receipt;
    const answers = Promise.all([
      ask("eth_getTransactionCount", from, "pending"),
      ask("eth_getBalance", to, blockNumber),
      ask("eth_getBlockByNumber", blockNumber, false).then((block) => block.hash),
      ask("eth_getLogs", { fromBlock: blockNumber, toBlock: blockNumber }),
    ]);
    await sleep(100);
    return { receipt, answers };
  });
  assert.deepEqual(await answers, ["0x1", "0x1", receipt.blockHash, []]);
});

// OffchainLabs/nitro#1418
test("one sender's payments may reach different followers in reverse order", async () => {
  const { sign } = await newPayer();
  const signed = await Promise.all(Array.from({ length: 12 }, (_, nonce) => sign(nonce)));
  const sent = [];
  for (let nonce = signed.length - 1; nonce >= 0; nonce--) {
    sent[nonce] = rpc(follower(nonce), "eth_sendRawTransaction", signed[nonce]);
    await sleep(20);
  }
  const hashes = signed.map((raw) => keccak256(raw));
  assert.deepEqual(await Promise.all(sent), hashes);
  const receipts = await Promise.all(
    hashes.map((hash, at) => rpc(follower(at + 1), "eth_getTransactionReceipt", hash)),
  );
  assert.ok(receipts.every(({ status }) => status === "0x1"));
});

// alpenlabs/alpen#2099
test("a timeout may still be applied, a refusal never is, and sending again pays once", async () => {
  const { to, sign } = await newPayer();
  const [first, second, third] = [await sign(0), await sign(1), await sign(2, 100n)];
  await assert.rejects(rpc(follower(0), SYNC, third, 60_000), { code: 6, data: "0x0" });
  await assert.rejects(rpc(follower(0), SYNC, second, 50), { code: 4, data: keccak256(second) });

  const receipt = await rpc(follower(1), SYNC, first);
  // The call that timed out may have been the first.
  await rpc(follower(2), SYNC, second).catch((error) => assert.match(error.message, /^duplicate:/));
  await knownFor(followers, receipt.transactionHash, 2_100);
  assert.deepEqual(await rpc(follower(3), SYNC, first), receipt);
  assert.equal(await rpc(follower(2), "eth_sendRawTransaction", first), receipt.transactionHash);
  assert.equal(await rpc(balancer, "eth_getBalance", to, "pending"), "0x2");
});

// NomicFoundation/hardhat#7622, web3/web3.js#1905
test("timestamps are seconds, and a block's numbers fit in JavaScript's", async () => {
  await newPayer();
  const block = await rpc(balancer, "eth_getBlockByNumber", "latest", false);
  assert.equal(Math.floor(block.timestampMillis / 1000), Number(block.timestamp));
  assert.ok(Math.abs(block.timestampMillis - Date.now()) < 600_000);
  assert.ok(Number.isSafeInteger(Number(block.gasLimit)));
});

// besu-eth/besu#3810
test("an idle chain makes one block a second, however much it is read", async () => {
  const head = await rpc(balancer, "eth_getBlockByNumber", "pending", false);
  for (let count = 0; count < 20; count++) {
    await sleep(50);
    const { number, timestamp } = await rpc(balancer, "eth_getBlockByNumber", "pending", false);
    assert.ok(number - head.number <= timestamp - head.timestamp);
  }
});
