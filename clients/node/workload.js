// The part of ioredis and node-redis in the test of planned operations: see planned_operations.rs.

const readline = require("node:readline");
const { Cluster } = require("ioredis");
const { createCluster } = require("redis");

const WORKERS = 3;
const KEYS = 30;
const { KEY_PREFIX = "", WORKS } = process.env;
const SCRIPT = "return redis.call('INCR', KEYS[1])";
const [library, address] = process.argv.slice(2);

/** @typedef {(key: string) => Promise<unknown[]>} Work Raises a counter, and returns its values. */

/** @param {[Error | null, unknown][] | null} replies */
const valuesOf = (replies) => (replies ?? []).map(([error, value]) => error ?? value);

/**
 * Checks reads of a key that the test has set. They raise no counter.
 * @param {unknown[]} values
 */
function checkReads(values) {
  if (values.some((it) => it !== "fixed")) throw new Error(`wrong reads: ${values}`);
  return [];
}

/** @returns {Promise<Record<string, Work>>} */
async function withIoredis() {
  const connect = () => new Cluster([address], { slotsRefreshInterval: 1000 });
  const [commands, scripts, pipelines, transactions] = [connect(), connect(), connect(), connect()];
  // A watch belongs to a connection, so each worker needs a client of its own.
  const watchers = Array.from({ length: WORKERS }, connect);
  return {
    command: async (key) => [await commands.incr(key)],
    script: async (key) => [await scripts.eval(SCRIPT, 1, key)],
    pipeline: async (key) => valuesOf(await pipelines.pipeline().incr(key).incr(key).incr(key).exec()),
    transaction: async (key) => valuesOf(await transactions.multi().incr(key).incr(key).exec()),
    read: async () => {
      const batch = pipelines.pipeline().get(KEY_PREFIX).get(KEY_PREFIX);
      return checkReads([await commands.get(KEY_PREFIX), ...valuesOf(await batch.exec())]);
    },
    watch: async (key) => {
      const watcher = watchers[Number(key.split(":")[2])];
      /** @type {number[]} */
      const values = [];
      for (;;) {
        await watcher.watch(key);
        const value = Number(await watcher.get(key)) + 1;
        await watcher.set(`{${key}}:seen`, value);
        // A rival breaks the first try, which must therefore fail.
        if (values.length === 0) values.push(await commands.incr(key));
        if (await watcher.multi().set(key, value).exec()) return [...values, value];
      }
    },
  };
}

/** @returns {Promise<Record<string, Work>>} */
async function withNodeRedis() {
  const connect = () => createCluster({ rootNodes: [{ url: `redis://${address}` }] }).connect();
  const [commands, scripts, pipelines, transactions] = await Promise.all([connect(), connect(), connect(), connect()]);
  return {
    command: async (key) => [await commands.incr(key)],
    script: async (key) => [await scripts.eval(SCRIPT, { keys: [key] })],
    pipeline: (key) => Promise.all([pipelines.incr(key), pipelines.incr(key), pipelines.incr(key)]),
    transaction: (key) => transactions.multi().incr(key).incr(key).exec(),
    read: async () => checkReads(await Promise.all([commands, pipelines, pipelines].map((it) => it.get(KEY_PREFIX)))),
  };
}

/** @type {Map<string, number>} */
const counters = new Map();

/**
 * @param {string} prefix
 * @param {Work} work
 * @param {boolean} maySwap
 */
async function run(prefix, work, maySwap) {
  for (let number = 0; number < KEYS; number++) {
    const key = `${KEY_PREFIX}${prefix}:${number}`;
    const values = await work(key);
    if (maySwap) values.sort((one, other) => Number(one) - Number(other));
    for (const value of values) {
      const expected = (counters.get(key) ?? 0) + 1;
      if (value !== expected) throw new Error(`${key} is ${value}, not ${expected}`);
      counters.set(key, expected);
    }
  }
}

async function main() {
  const known = Object.entries(await (library === "ioredis" ? withIoredis() : withNodeRedis()));
  const works = known.filter(([name]) => (WORKS ? WORKS.includes(name) : name !== "read"));
  for await (const line of readline.createInterface({ input: process.stdin })) {
    /** @param {string} name */
    const maySwap = (name) => library === "node-redis" && name === "pipeline" && line !== "calm";
    const runs = works.flatMap(([name, work]) =>
      Array.from({ length: WORKERS }, (_, worker) => run(`${library}:${name}:${worker}`, work, maySwap(name))),
    );
    const errors = (await Promise.allSettled(runs)).flatMap((it) => (it.status === "rejected" ? [it.reason] : []));
    console.log(errors.length > 0 ? `ERROR ${errors.join("; ")}` : "OK");
  }
  process.exit();
}

main();
