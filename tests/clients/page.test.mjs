// The status page, in a real browser, through the load balancer.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { toEventSelector } from "viem";

import { launch, lookUp } from "./support/browser.mjs";
import { roles, rpc, until } from "./support/rpc.mjs";
import { balancer, connect, deployToken, followers, newAccount, nodes, whilePaused } from "./support/setting.mjs";

/** Logs what a Safe does when its call fails. */
const SAFE_FAILS = `0x7f${toEventSelector("ExecutionFailure(bytes32,uint256)").slice(2)}5f5fa1`;

const browser = await launch();
after(() => browser.close());

async function open(url) {
  const [page, errors] = [await browser.newPage(), []];
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(url);
  const shows = async (selector, pattern) => pattern.test((await page.locator(selector).allInnerTexts()).join("\n"));
  const waitFor = (selector, pattern) => until(`${pattern} in ${selector}`, () => shows(selector, pattern));
  return { page, errors, shows, waitFor };
}

test("shows who leads, every node, and the traffic", async () => {
  const { page, errors, shows, waitFor } = await open(balancer);
  await waitFor("#summary", /5 of 5 nodes serving/);
  const { leader } = await roles(nodes);
  await waitFor("#summary", new RegExp(`^Node ${leader.id} leads`));
  assert.equal(await page.locator("#nodes tr", { hasText: "follower" }).count(), 4);

  // A plain transfer names its own keys, and needs no hint.
  const client = connect(balancer);
  const token = await deployToken(client, 1_000_000n);
  for (const [tile, pattern] of Object.entries({
    payments: /^[1-9]/,
    latency: /\d ms/,
    cache: /\d%/,
    hints: /\d%/,
    disk: /\d%/,
  })) {
    await until(`a figure for ${tile}`, async () => {
      await client.writeContract({ ...token, functionName: "transfer", args: [newAccount().address, 1n] });
      return shows(`#${tile} .value`, pattern);
    });
  }
  assert.deepEqual(errors, []);
});

test("is not green while every payment reverts", async () => {
  const [{ errors, shows, waitFor }, client] = [await open(balancer), connect(balancer)];
  await until("a warning", async () => {
    await client.sendTransaction({ data: "0x5f5ffd", gas: 100_000n });
    return (await shows("#summary.warn", /Most payments are reverting/)) && shows("#payments .note", /^[1-9]/);
  });
  await waitFor("#summary", /nodes serving(?!.*reverting)/);
  assert.deepEqual(errors, []);
});

test("looks a payment up by its hash or its signed bytes", async () => {
  const [{ page, errors }, client, to] = [await open(balancer), connect(balancer), newAccount().address];
  const token = await deployToken(client, 100n);
  const pay = (amount) =>
    client.writeContract({ ...token, functionName: "transfer", args: [to, amount], gas: 99_000n });
  const sign = async (more) => client.signTransaction(await client.prepareTransactionRequest({ to, ...more }));
  const [overtaken, paid, zero] = [await sign(), await pay(7n), `0x${"0".repeat(64)}`];
  const accessList = [{ address: `0x${"4657".padStart(40, "0")}`, storageKeys: [zero] }];
  for (const [text, answer] of [
    [paid, new RegExp(`^Paid as listed here, in block.*7 units of ${token.address} from .* to ${to}`, "is")],
    [` "${paid.slice(2).toUpperCase()}" `, /^Paid/],
    [await rpc(balancer, "eth_getRawTransactionByHash", paid), /^Paid.*7 units/s],
    [await pay(999n), /^Not paid: it reverted/],
    // A call of a token that is not there succeeds.
    [await client.writeContract({ ...token, address: to, functionName: "transfer", args: [to, 1n] }), /paid nobody/],
    [await client.sendTransaction({ data: SAFE_FAILS, value: 1n }), /^Applied.*1 of its 1 operations failed/],
    [zero, /^Not found/],
    [overtaken, /used its nonce/],
    [await sign({ accessList }), /deadline has passed/],
    [await sign(), /may still be applied/],
    ["<b>0x12</b>", /64 hex digits/],
    [`${zero}00`, /^The look-up failed/],
  ]) {
    assert.match(await lookUp(page, text), answer);
  }
  assert.deepEqual(errors, []);
});

test("shows a node that stops answering, its own too, and their return", async () => {
  const [own, other] = followers;
  const { errors, waitFor } = await open(own.rpc);
  await waitFor("#summary", /5 of 5/);
  await whilePaused(other, () => waitFor("#nodes tr", new RegExp(`^${other.id}\\s+unreachable`, "m")));
  await whilePaused(own, () => waitFor("#summary", /does not answer/));
  await waitFor("#summary", /5 of 5/);
  assert.deepEqual(errors, []);
});
