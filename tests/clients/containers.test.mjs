// The Dockerfile and the Kubernetes manifests, with no engine. A pod is a folder that stands for its
// root, and its containers' commands are plain processes with the environment that they would have.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { cpSync, mkdirSync, openSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { dirname, join, relative } from "node:path";
import { after, test } from "node:test";
import { fileURLToPath } from "node:url";

import { privateKeyToAccount } from "viem/accounts";
import { parseAllDocuments } from "yaml";

import { freeBasePort } from "./support/devnet.mjs";
import { rpc, until } from "./support/rpc.mjs";
import { binary, connect, key, newAccount, scratch } from "./support/setting.mjs";

const checkout = fileURLToPath(new URL("../..", import.meta.url));
const read = (path) => readFileSync(join(checkout, path), "utf8");
const manifests = (name) => parseAllDocuments(read(`packaging/kubernetes/${name}.yaml`)).map((it) => it.toJS());
const instructions = (name) => Array.from(read("Dockerfile").matchAll(`(?<=\n${name} ).*`), String);

const [{ spec: set }, { spec: budget }] = manifests("nodes");
const [[receiver], [node]] = [set.template.spec.initContainers, set.template.spec.containers];
const [operator] = manifests("operator")[0].spec.template.spec.containers;
const [settings] = manifests("kustomization")[0].configMapGenerator;
const children = [];
after(() => Promise.all(children.filter((it) => it.kill("SIGKILL")).map((it) => once(it, "exit"))));

function newPod(name, container) {
  const root = join(scratch, name);
  const mounts = container.volumeMounts.map((it) => it.mountPath);
  for (const mount of mounts) mkdirSync(root + mount, { recursive: true });
  const local = (text) =>
    text.replaceAll(/\/(var|run)\/\S+/g, (path) => {
      assert.ok(container !== node || mounts.some((mount) => path.startsWith(mount)), `${path} is on no volume`);
      return root + path;
    });
  const hasSettings = container.envFrom?.some((it) => it.configMapRef?.name === settings.name);
  const own = (container.env ?? []).map(({ name, value }) => `${name}=${value}`);
  const variables = [...instructions("ENV"), ...(hasSettings ? settings.literals : []), ...own];
  const env = Object.fromEntries(variables.map((it) => local(it).split("=")));
  env.PATH = `${dirname(binary)}:${checkout}packaging:/usr/bin:/bin`;
  // Five of the shipped size might not fit.
  env.FOREWARN__CACHE &&= "64MiB";
  return {
    root,
    exec: ([command, ...args], input) =>
      execFileSync(command, args.map(local), { env, input, stdio: "pipe" }).toString(),
    start([command, ...args]) {
      const log = openSync(join(root, `${command}.log`), "a");
      const child = spawn(command, args.map(local), { env, stdio: ["ignore", log, log] });
      children.push(child);
      return Object.assign(child, { ended: once(child, "exit").then(([code]) => code) });
    },
  };
}

test("the Dockerfile copies all that the build reads", () => {
  const copied = instructions("COPY")
    .filter((it) => !it.startsWith("--"))
    .flatMap((it) => it.split(" ").slice(0, -1));
  assert.deepEqual(read(".dockerignore").trim().split("\n"), ["*", ...copied.sort().map((it) => `!${it}`)]);
  const sources = readFileSync(`${binary}.d`, "utf8")
    .trim()
    .split(/(?<!\\) /)
    .slice(1);
  const isCopied = (path) => copied.some((it) => relative(checkout, path.replaceAll("\\ ", " ")).startsWith(it));
  assert.deepEqual([sources.length > 100, sources.filter((it) => !isCopied(it))], [true, []]);
  const cwd = join(scratch, "context");
  for (const path of copied) cpSync(join(checkout, path), join(cwd, path), { recursive: true });
  execFileSync("cargo", ["tree", "--locked", "--offline", "--package=forewarn", "--depth=0"], { cwd });
});

test("the Services and the disruption budget select the nodes", () => {
  const services = manifests("services").map((it) => it.spec);
  for (const selector of [budget.selector.matchLabels, ...services.map((it) => it.selector)]) {
    assert.deepEqual(selector, set.template.metadata.labels);
  }
  const targets = services.flatMap((it) => it.ports.map((port) => port.targetPort));
  assert.deepEqual(targets.sort(), node.ports.map((it) => it.name).sort());
  assert.equal(manifests("services")[0].metadata.name, set.serviceName);
});

test("pods take their folders, pass their probes, and outlast a rollout and a lost volume", async () => {
  const [base, dir, genesis] = [await freeBasePort(), join(scratch, "pods"), join(scratch, "pods.json")];
  const pods = [0, 1, 2, 3, 4].map((id) => ({ id, host: `127.0.0.1:${base + id}`, ...newPod(`forewarn-${id}`, node) }));
  const alloc = { [privateKeyToAccount(key).address]: { balance: `${10n ** 24n}` } };
  writeFileSync(genesis, JSON.stringify({ config: { chainId: 1337, osakaTime: 0 }, alloc }));
  execFileSync(binary, ["init", "--dir", dir, "--genesis", genesis, "--hosts", ...pods.map((it) => it.host)]);

  const tar = (folder, ...what) => execFileSync("tar", ["-cz", "-C", join(dir, folder), ...what]);
  const receive = (pod, archive) => pod.exec(["receive-folder", "/var/lib/forewarn/node"], archive);
  const probe = (pod, { httpGet }) =>
    fetch(`http://${pod.host}${httpGet.path}`).then(
      (it) => it.status,
      () => null,
    );
  const passes = (pod, kind) => until(`${kind} of ${pod.id}`, async () => (await probe(pod, node[kind])) === 200);
  async function create(pod, archive) {
    const waiting = pod.start(receiver.command);
    if (archive) receive(pod, archive);
    assert.equal(await waiting.ended, 0);
    pod.process = pod.start(["ENTRYPOINT", "CMD"].flatMap((it) => JSON.parse(instructions(it)[0])));
    await passes(pod, "startupProbe");
  }
  async function remove(pod) {
    assert.equal(await pod.start(node.lifecycle.preStop.exec.command).ended, 0);
    pod.process.kill();
    assert.equal(await pod.process.ended, 0);
  }

  const first = tar("node0", ".");
  assert.throws(() => receive(pods[0], first.subarray(0, -4)), /unexpected end/);
  await create(pods[0], first);
  assert.throws(() => receive(pods[0], ""), /there already/);
  assert.deepEqual([await probe(pods[0], node.livenessProbe), await probe(pods[0], node.readinessProbe)], [200, 503]);
  await Promise.all(pods.slice(1).map((pod) => create(pod, tar(`node${pod.id}`, "."))));
  for (const pod of pods) await passes(pod, "readinessProbe");
  assert.ok(JSON.parse(readFileSync(join(pods[0].root, "forewarn.log"), "utf8").split("\n")[0]).level);

  const { exec } = newPod("operator", operator);
  exec(["receive-folder", "/run/forewarn/cluster"], tar("", "operator"));
  const clientKey = exec(["forewarn", "add-client", "first", "--role", "pay,read,monitor"]).trim();
  const [url, to] = [(pod) => `http://${pod.host}/${clientKey}`, newAccount().address];
  let paid = 0n;
  for (const pod of [...pods].reverse()) {
    let isBack = false;
    const replaced = remove(pod)
      .then(() => create(pod))
      .then(() => passes(pod, "readinessProbe"))
      .finally(() => {
        isBack = true;
      });
    const client = connect(url(pods.at(pod.id - 1)));
    for (; !isBack; paid++) await client.sendTransactionSync({ to, value: 1n });
    await replaced;
  }

  await remove(pods[2]);
  rmSync(`${pods[2].root}/var/lib/forewarn/node`, { recursive: true });
  await create(pods[2], tar("node2", "--exclude", "./data", "."));
  await passes(pods[2], "readinessProbe");
  assert.equal(BigInt(await rpc(url(pods[2]), "eth_getBalance", to, "pending")), paid);
  assert.match(exec(["forewarn", "status"]), /leader/);
});
