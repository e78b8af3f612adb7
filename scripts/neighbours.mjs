// What another client may do to a node, for bench-api.mjs. Each goes on while `lasts()`, and says how much it got.

import { once } from "node:events";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { rpc } from "../tests/clients/support/rpc.mjs";

const hex = (number) => `0x${number.toString(16)}`;
const batch = (method, lists) => JSON.stringify(lists.map((params, id) => ({ jsonrpc: "2.0", id, method, params })));

/** Gives how many replies began with no error. */
async function repeat(url, connections, body, lasts) {
  const agent = new http.Agent({ keepAlive: true });
  let [sent, answered] = [0, 0];
  const ask = async () => {
    while (lasts()) {
      const [reply] = await once(http.request(url, { method: "POST", agent }).end(body(sent++)), "response");
      reply.once("data", (first) => (answered += Number(!first.includes('"error"'))));
      await once(reply, "end");
    }
  };
  await Promise.all(Array.from({ length: connections }, ask));
  agent.destroy();
  return answered;
}

export async function statuses(url, lasts) {
  const bodies = [];
  for (let number = Number(await rpc(url, "eth_blockNumber")); bodies.length < 200; number--) {
    const { transactions } = await rpc(url, "eth_getBlockByNumber", hex(number), false);
    const body = batch(
      "eth_getRawTransactionByHash",
      transactions.map((hash) => [hash]),
    );
    if (!transactions.length) continue;
    const replies = await (await fetch(url, { method: "POST", body })).json();
    bodies.push(
      batch(
        "forewarn_transactionStatus",
        replies.map(({ result }) => [result]),
      ),
    );
  }
  return `${await repeat(url, 64, (count) => bodies[count % bodies.length], lasts)} blocks' statuses`;
}

export async function scans(url, lasts) {
  const starts = Number(await rpc(url, "eth_blockNumber")) - 20;
  const body = (count) => {
    const first = (count * 20) % starts;
    return batch("eth_getLogs", [[{ fromBlock: hex(first), toBlock: hex(first + 19) }]]);
  };
  return `${await repeat(url, 32, body, lasts)} scans of 20 blocks`;
}

/** 4,096 subscriptions to every log. It parses no frame, so that it is never the slow end. */
export async function subscriptions(url, lasts) {
  const body = Buffer.from(batch("eth_subscribe", Array(128).fill(["logs"])));
  const frame = Buffer.from([0x81, 0xfe, body.length >> 8, body.length & 255, 0, 0, 0, 0, ...body]);
  const headers = {
    connection: "upgrade",
    upgrade: "websocket",
    "sec-websocket-version": "13",
    "sec-websocket-key": Buffer.alloc(16).toString("base64"),
  };
  let bytes = 0;
  const listen = async () => {
    const [, socket] = await once(http.get(url, { headers }), "upgrade");
    socket.on("data", (chunk) => (bytes += chunk.length)).on("error", () => {});
    socket.write(frame);
    while (lasts()) await sleep(100);
    socket.destroy();
  };
  await Promise.all(Array.from({ length: 32 }, listen));
  return `${Math.round(bytes / 1e6)} MB of notifications`;
}
