// Passes the check's orders to ioredis, at the settings of docs/develop.md. ../library.go describes the orders.

const readline = require("node:readline");
const { Cluster } = require("ioredis");

/**
 * @typedef {{worker: number, how: string, key: string, commands: string[][]}} Order
 * @typedef {{value?: string | null, error?: string}} Result
 * @typedef {{results?: Result[], error?: string, isConflict?: boolean, remark?: string}} Answer
 */

// ioredis leaves the promise of its ASKING unhandled, so a connection that broke just then would end the process.
/** @type {(node: import("ioredis").Redis) => void} */
function handleAsking(node) {
  const asking = node.asking.bind(node);
  node.asking = () => asking().catch(() => /** @type {const} */ ("OK"));
}

const connect = () =>
  new Cluster(process.argv.slice(2), {
    slotsRefreshInterval: 1000,
    redisOptions: { connectTimeout: 1000, commandTimeout: 2000 },
  })
    .on("+node", handleAsking)
    .on("error", (error) => console.error(error.message));

const shared = connect();

// ioredis has one connection to each node, and a watch belongs to its connection. So each worker that watches
// needs a client of its own.
/** @type {Cluster[]} */
const watchers = [];

// For each of those, the connections that its last WATCH and its last EXEC were sent on. In a cluster, ioredis
// never connects one of these objects a second time.
/** @type {Record<string, import("ioredis").Redis>[]} */
const lastSentOn = [];

/** @type {(worker: number) => Cluster} */
function connectWatcher(worker) {
  lastSentOn[worker] = {};
  return connect().on("+node", (/** @type {import("ioredis").Redis} */ node) => {
    const send = node.sendCommand.bind(node);
    node.sendCommand = (command, stream) => {
      lastSentOn[worker][command.name] = node;
      return send(command, stream);
    };
  });
}

// An aborted transaction does not say why in its message.
/** @type {(error: Error & {previousErrors?: Error[]}) => string} */
const textOf = (error) => [error, ...(error.previousErrors ?? [])].join(" ");

/** @type {(outcome: [Error | null, unknown]) => Result} */
const resultOf = ([error, value]) => (error ? { error: textOf(error) } : { value: value === null ? null : `${value}` });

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
  watchers[order.worker] ??= connectWatcher(order.worker);
  await watchers[order.worker].watch(order.key);
  const results = [];
  for (const words of order.commands) {
    results.push(await call(watchers[order.worker], words));
  }
  return { results };
}

/** @type {(order: Order) => Promise<Answer>} */
async function exec(order) {
  const answer = await pipelined(order, watchers[order.worker], "multi");
  const { watch, exec } = lastSentOn[order.worker];
  if (watch !== exec) {
    answer.remark = watch.status === "ready" ? "sent to another node" : "the watch's connection had closed";
  }
  return answer;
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
