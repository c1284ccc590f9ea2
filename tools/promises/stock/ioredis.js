// Passes the check's orders to ioredis. ../library.go describes the orders and the arguments.

const readline = require("node:readline");
const { Cluster } = require("ioredis");
const { toCluster, toGateway } = require("../../../clients/node/connect.js");

/**
 * @typedef {Cluster | import("ioredis").Redis} Client
 * @typedef {{worker: number, how: string, key: string, commands: string[][]}} Order
 * @typedef {{value?: string | null, error?: string}} Result
 * @typedef {{results?: Result[], error?: string, isConflict?: boolean}} Answer
 */

const [settings, ...seeds] = process.argv.slice(2);

/** @type {() => Client} */
function connect() {
  if (settings === "gateway") {
    return toGateway(seeds[0]);
  }
  return settings === "guide" ? toCluster(seeds) : new Cluster(seeds);
}

const shared = connect();

// ioredis has one connection to each node, and a watch belongs to its connection. So each worker that watches
// needs a client of its own.
/** @type {Client[]} */
const watchers = [];

// An aborted transaction does not say why in its message.
/** @type {(error: Error & {previousErrors?: Error[]}) => string} */
const textOf = (error) => [error, ...(error.previousErrors ?? [])].join(" ");

/** @type {(outcome: [Error | null, unknown]) => Result} */
const resultOf = ([error, value]) => (error ? { error: textOf(error) } : { value: value === null ? null : `${value}` });

/** @type {(client: Client, words: string[]) => Promise<Result>} */
const call = (client, [name, ...rest]) =>
  client.call(name.toLowerCase(), ...rest).then(
    (value) => resultOf([null, value]),
    (error) => resultOf([error, null]),
  );

/** @type {(order: Order, client: Client, method: "pipeline" | "multi") => Promise<Answer>} */
async function pipelined(order, client, method) {
  const outcomes = await client[method](order.commands.map(([name, ...rest]) => [name.toLowerCase(), ...rest])).exec();
  return outcomes ? { results: outcomes.map(resultOf) } : { isConflict: true };
}

/** @type {(order: Order) => Promise<Answer>} */
async function watch(order) {
  watchers[order.worker] ??= connect();
  await watchers[order.worker].watch(order.key);
  const results = [];
  for (const words of order.commands) {
    results.push(await call(watchers[order.worker], words));
  }
  return { results };
}

/** @type {(client: Client) => Promise<Answer>} */
async function unwatch(client) {
  // UNWATCH has no key, so the cluster client would send it to any one node.
  const nodes = client instanceof Cluster ? client.nodes() : [client];
  await Promise.allSettled(nodes.map((node) => node.status === "ready" && node.unwatch()));
  return {};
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
      return pipelined(order, watchers[order.worker], "multi");
    case "unwatch":
      return unwatch(watchers[order.worker]);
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
