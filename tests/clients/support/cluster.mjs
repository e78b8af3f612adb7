// A cluster of a suite's own, whose nodes it may break, behind the shipped HAProxy configuration.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";

import { startDevnet } from "./devnet.mjs";
import { roles, rpc, until } from "./rpc.mjs";
import { binary, scratch } from "./setting.mjs";

export async function startCluster(name) {
  const dir = join(scratch, name);
  const { nodes, stop } = await startDevnet(binary, dir);
  const children = [];
  after(async () => {
    const running = children.filter((child) => child.kill());
    await Promise.all([stop(), ...running.map((child) => once(child, "exit"))]);
  });
  const start = (command, args, env = {}) => {
    children.push(spawn(command, args, { stdio: "ignore", env: { ...process.env, ...env } }));
    return children.at(-1);
  };

  // The last of the devnet's hundred ports, which five nodes leave free.
  const address = `127.0.0.1:${Math.min(...nodes.map((node) => new URL(node.rpc).port)) + 99}`;
  const own = readFileSync(new URL("../../../packaging/haproxy.cfg", import.meta.url), "utf8")
    .replace("bind :8545", `bind ${address}`)
    .replaceAll("abns@forewarn", `abns@forewarn-${process.pid}`)
    // More would need a higher limit on open files than a test can count on.
    .replace(/maxconn \d+/g, "maxconn 400")
    .replace(/(server node(\d)) .*/g, (_, server, id) => `${server} ${new URL(nodes[id].rpc).host}`);
  writeFileSync(join(dir, "haproxy.cfg"), own);
  await once(start("haproxy", ["-db", "-f", join(dir, "haproxy.cfg")]), "spawn");
  const url = `http://${address}`;
  await until("HAProxy", () => rpc(url, "eth_blockNumber").catch(() => null));

  return {
    dir,
    nodes,
    url,
    /** The leader and the followers, once no node is down or recovering. */
    whole: () => until("every node", () => roles(nodes).catch(() => null)),
    async kill(node) {
      process.kill(node.pid, "SIGKILL");
      await until("its end", () => fetch(node.rpc).then(() => false, Boolean));
    },
    revive(node, env = {}) {
      node.pid = start(binary, ["node", "--dir", join(dir, `node${node.id}`)], env).pid;
    },
    restart: () => promisify(execFile)(binary, ["restart", "--dir", dir]),
  };
}
