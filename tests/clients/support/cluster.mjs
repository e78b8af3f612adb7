// A cluster of a suite's own, whose nodes it may break, behind the shipped HAProxy configuration.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after } from "node:test";
import { promisify } from "node:util";

import { startDevnet } from "./devnet.mjs";
import { roles, rpc, until } from "./rpc.mjs";
import { run } from "./run.mjs";
import { binary, scratch } from "./setting.mjs";

export async function startCluster(name, flags) {
  const dir = join(scratch, name);
  const { nodes, stop } = await startDevnet(binary, dir, flags);
  const children = [];
  after(async () => {
    const running = children.filter((child) => child.kill());
    await Promise.all([stop(), ...running.map((child) => once(child, "exit"))]);
  });
  const start = (command, args, env = {}) => {
    children.push(spawn(command, args, { stdio: ["ignore", "ignore", "pipe"], env: { ...process.env, ...env } }));
    children.at(-1).stderr.resume();
    return children.at(-1);
  };

  // The last of the devnet's hundred ports, which five nodes leave free.
  let port = Math.min(...nodes.map((node) => new URL(node.rpc).port)) + 100;
  const balancers = new Map();
  /** Starts a HAProxy in front of `chosen`, and gives its URL. `wait` replaces its time for a reply, and `dns` its name servers. */
  async function balance(chosen, wait, dns) {
    const [address, file] = [`127.0.0.1:${--port}`, join(dir, `haproxy-${port}.cfg`)];
    const servers = chosen.map((node) => `    server node${node.id} ${new URL(node.rpc).host}\n`);
    const own = readFileSync(new URL("../../../packaging/haproxy.cfg", import.meta.url), "utf8")
      .replace("bind :8545", `bind ${address}`)
      .replaceAll("127.0.0.1:8544", `127.0.0.2:${port}`)
      // More would need a higher limit on open files than a test can count on.
      .replace(/maxconn \d+/g, "maxconn 400")
      .replace(/(?<=timeout server ).*/, (shipped) => wait ?? shipped)
      .replace("parse-resolv-conf", (shipped) => (dns ? `nameserver own ${dns}` : shipped))
      .replace(/( *server node.*\n)+/g, servers.join(""));
    writeFileSync(file, own);
    balancers.set(`http://${address}`, start("haproxy", ["-db", "-f", file]));
    await once(children.at(-1), "spawn");
    await until("HAProxy", () => rpc(`http://${address}`, "eth_blockNumber").catch(() => null));
    return `http://${address}`;
  }

  const operate = (...args) => run(binary, [...args, "--dir", dir]);
  let path = "";
  return {
    dir,
    nodes,
    url: await balance(nodes),
    balance,
    /** Replaces a HAProxy as its manual says, with `more` in its file. Gives both processes. */
    reload(url, more = "") {
      const old = balancers.get(url);
      appendFileSync(old.spawnargs[3], more);
      return { old, next: start("haproxy", [...old.spawnargs.slice(1), "-sf", old.pid]) };
    },
    /** The leader and the followers, once no node is down or recovering. */
    whole: () => until("every node", () => roles(nodes, path).catch(() => null)),
    async kill(node) {
      process.kill(node.pid, "SIGKILL");
      await until("its end", () => fetch(node.rpc).then(() => false, Boolean));
    },
    revive(node, env = {}) {
      node.pid = start(binary, ["node", "--dir", join(dir, `node${node.id}`)], env).pid;
    },
    restart: () => promisify(execFile)(binary, ["restart", "--dir", dir]),
    /** Repeats each of `steps` until every node has restarted. */
    async duringRestart(...steps) {
      let isOver = false;
      const repeat = async (step) => {
        while (!isOver) await step();
      };
      await this.whole();
      await Promise.all([...steps.map(repeat), this.restart().finally(() => (isOver = true))]);
    },
    operate,
    /** Shuts strangers out, and gives a key with every role. */
    async close() {
      const key = await operate("add-client", "issuer", "--role", "pay,read,monitor");
      await operate("set-access", "--closed");
      path = `/${key}`;
      return key;
    },
    sparePort: () => --port,
  };
}
