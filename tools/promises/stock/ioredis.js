// Passes the check's orders to ioredis, at the settings of docs/develop.md. ../library.go describes the orders.

const readline = require("node:readline");
const { Cluster } = require("ioredis");

/**
 * @typedef {{worker: number, how: string, key: string, slot: number, commands: string[][]}} Order
 * @typedef {{value?: string | null, error?: string}} Result
 * @typedef {{results?: Result[], error?: string, isConflict?: boolean, remark?: string}} Answer
 */

const connect = () =>
  new Cluster(process.argv.slice(2), {
    slotsRefreshInterval: 1000,
    redisOptions: { connectTimeout: 1000, commandTimeout: 2000 },
  }).on("error", (error) => console.error(error.message));

const shared = connect();

// ioredis has one connection to each node, and a watch belongs to its connection. So each worker that watches
// needs a client of its own.
/** @type {Cluster[]} */
const watchers = [];

/** @type {{address: string, socket?: import("node:net").Socket}[]} */
const watchedAt = [];

/** @type {(order: Order) => (typeof watchedAt)[number]} */
function routeOf({ worker, slot }) {
  const address = watchers[worker].slots[slot]?.[0];
  const node = watchers[worker].nodes().find(({ options }) => `${options.host}:${options.port}` === address);
  return { address, socket: node?.stream };
}

/** @type {(outcome: [Error | null, unknown]) => Result} */
const resultOf = ([error, value]) => (error ? { error: String(error) } : { value: value === null ? null : `${value}` });

/** @type {(client: Cluster, words: string[]) => Promise<Result>} */
const call = (client, [name, ...rest]) =>
  client.call(name.toLowerCase(), ...rest).then(
    (value) => resultOf([null, value]),
    (error) => resultOf([error, null]),
  );

/** @type {(order: Order, client: Cluster, method: "pipeline" | "multi") => Promise<Answer>} */
async function pipelined(order, client, method) {
  const outcomes = await client[method](order.commands.map(([name, ...rest]) => [name.toLowerCase(), ...rest])).exec();
  return outcomes ? { results: outcomes.map(resultOf) } : { isConflict: true };
}

/** @type {(order: Order) => Promise<Answer>} */
async function watch(order) {
  watchers[order.worker] ??= connect();
  await watchers[order.worker].watch(order.key);
  watchedAt[order.worker] = routeOf(order);
  const results = [];
  for (const words of order.commands) {
    results.push(await call(watchers[order.worker], words));
  }
  return { results };
}

// The remark says what became of the watch's connection.
/** @type {(order: Order) => Promise<Answer>} */
async function exec(order) {
  const { address, socket } = watchedAt[order.worker];
  /** @type {(when: string) => string | undefined} */
  const change = (when) => {
    if (socket?.destroyed) return `the connection closed ${when}`;
    return routeOf(order).address === address ? undefined : `the slot moved ${when}`;
  };
  const before = change("before MULTI");
  const answer = await pipelined(order, watchers[order.worker], "multi");
  return { ...answer, remark: before ?? change("after MULTI") };
}

/** @type {(order: Order) => Promise<Answer>} */
async function carryOut(order) {
  switch (order.how) {
    case "pipeline":
      return pipelined(order, shared, "pipeline");
    case "transaction":
      return pipelined(order, shared, "multi");
    case "watch":
      return watch(order);
    case "exec":
      return exec(order);
    case "unwatch":
      // UNWATCH has no key, so the cluster client would send it to any one node.
      await Promise.allSettled(watchers[order.worker].nodes().map((node) => node.status === "ready" && node.unwatch()));
      return {};
    default:
      // A pipeline of ioredis cannot span nodes, so a batch is commands that are sent without waiting.
      return { results: await Promise.all(order.commands.map((words) => call(shared, words))) };
  }
}

// By default this would end the application. The check finds the line, and the episode can go on.
process.on("unhandledRejection", (error) => console.error("FATAL", new Date(), error));

readline
  .createInterface({ input: process.stdin })
  .on("line", async (line) => {
    /** @type {Order} */
    const order = JSON.parse(line);
    const answer = await carryOut(order).catch((error) => resultOf([error, null]));
    console.log(JSON.stringify({ worker: order.worker, ...answer }));
  })
  .on("close", () => process.exit());
