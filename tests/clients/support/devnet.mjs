// A real five-node cluster, and a load balancer that sends each request to a different follower.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { roles } from "./rpc.mjs";

const HOST = "127.0.0.1";
const DEVNET_PORTS = 100;
const FIRST_PORT = Number(process.env.FOREWARN_FIRST_PORT ?? 17000);

async function isFree(port) {
  const server = net.createServer().listen(port, HOST);
  const free = await once(server, "listening").then(Boolean, () => false);
  await new Promise((closed) => server.close(closed));
  return free;
}

export async function freeBasePort() {
  for (let base = FIRST_PORT; base < FIRST_PORT + 1000; base += DEVNET_PORTS) {
    const ports = Array.from({ length: DEVNET_PORTS }, (_, offset) => base + offset);
    if ((await Promise.all(ports.map(isFree))).every(Boolean)) return base;
  }
  throw new Error(`no hundred free ports from ${FIRST_PORT} up`);
}

export async function startDevnet(binary, dir, more = []) {
  const options = ["--dir", dir, "--nodes", 5, "--base-port", await freeBasePort()];
  if (!more.includes("--cache")) options.push("--cache", "64MiB");
  const manifest = join(dir, "cluster.json");
  rmSync(manifest, { force: true });
  const devnet = spawn(binary, ["devnet", ...options, ...more], { stdio: ["ignore", "ignore", "inherit"] });
  await once(devnet, "spawn");
  const exited = once(devnet, "exit");
  while (!existsSync(manifest)) {
    if (devnet.exitCode !== null || devnet.signalCode) throw new Error("the devnet did not start");
    await sleep(50);
  }
  const stop = () => {
    devnet.kill("SIGTERM");
    return exited;
  };
  return { nodes: JSON.parse(readFileSync(manifest)).nodes, stop };
}

/** `onExchange` gets each request's body, its reply's, and the time by which the node's socket had the request. */
export async function startBalancer(nodes, onExchange) {
  const { followers } = await roles(nodes);
  const agent = new http.Agent({ keepAlive: true });
  let turn = 0;
  const server = http.createServer((request, response) => {
    const { method, headers, url: path } = request;
    const upstream = http.request(followers[turn++ % followers.length].rpc, { agent, method, headers, path });
    upstream.on("response", (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers)));
    upstream.on("error", (error) => response.destroy(error));
    request.pipe(upstream);
    if (!onExchange) return;
    const exchange = { request: "", reply: "" };
    request.on("data", (chunk) => (exchange.request += chunk));
    upstream.on("finish", () => (exchange.sentAt = Date.now()));
    upstream.on("response", (reply) =>
      reply.on("data", (chunk) => (exchange.reply += chunk)).on("end", () => onExchange(exchange)),
    );
  });
  // The clients, not the balancer, decide when a connection has been idle too long.
  server.keepAliveTimeout = 0;
  await once(server.listen(0, HOST), "listening");
  const stop = () => {
    server.close();
    server.closeAllConnections();
    agent.destroy();
  };
  return { url: `http://${HOST}:${server.address().port}`, stop };
}
