// The application of crates/stripewell/tests/real/exactly_once, and of clients/packages/tests.
// The protocol is in player.rs and table.py there.
//
//   player.js ioredis nodes|gateway|plain ADDRESS...

const readline = require("node:readline");
const ioredis = require("ioredis");
const stripewell = require("stripewell-ioredis");

const PURCHASE = "redis.call('DECRBY', KEYS[2], 60) return redis.call('INCR', KEYS[1])";
const LOGIN = process.env.LOGIN ? { username: "blue", password: "secret" } : {};
const ANONYMOUS = { ciphers: "aNULL:@SECLEVEL=0", rejectUnauthorized: false };
const TLS = process.env.TLS ? { tls: ANONYMOUS } : {};
const [mode, ...addresses] = process.argv.slice(3);

/** @returns {ioredis.Redis | ioredis.Cluster} */
function connect() {
  if (mode === "nodes") return new stripewell.Cluster(addresses).on("error", () => {});
  const options = { ...LOGIN, ...TLS };
  return new (mode === "gateway" ? stripewell : ioredis).Redis(addresses[0], options).on("error", () => {});
}

const client = connect();
client.defineCommand("purchase", { numberOfKeys: 2, lua: PURCHASE });

// Watches belong to a connection, so each caller that watches has a client to itself.
/** @type {Map<string, ioredis.Redis | ioredis.Cluster>} */
const watchers = new Map();

/** @type {(results: [Error | null, unknown][] | null) => unknown[] | undefined} */
function valuesOf(results) {
  const error = results?.find(([error]) => error)?.[0];
  if (error) throw error;
  return results?.map(([, value]) => value);
}

/** @param {unknown} reply */
function shown(reply) {
  if (reply instanceof Error) return `!${reply.message}`;
  return typeof reply === "string" || typeof reply === "number" ? reply : "*";
}

/** @param {string} text */
function commandsOf(text) {
  return text.split(";").map((command) => command.split(","));
}

/**
 * The moves of clients/packages/tests.
 * @type {Record<string, (one: string, other: string) => Promise<unknown[] | undefined>>}
 */
const SCENE_MOVES = {
  async send(text) {
    if (process.env.PIPELINE) {
      const pipeline = client.pipeline(commandsOf(text).map(([name, ...args]) => [name.toLowerCase(), ...args]));
      return [(await pipeline.exec())?.map(([error, reply]) => shown(error ?? reply)).join("|")];
    }
    const calls = [];
    for (const [name, ...args] of commandsOf(text)) {
      if (name === "AWAIT") await calls[0];
      else calls.push(client.call(name.toLowerCase(), args).catch((error) => error));
    }
    return [(await Promise.all(calls)).map(shown).join("|")];
  },
  async transact(text, watched) {
    await client.watch(watched);
    await client.get(watched);
    await client.get("{farther}rate");
    return valuesOf(
      await client.multi(commandsOf(text).map(([name, ...args]) => [name.toLowerCase(), ...args])).exec(),
    );
  },
  async aside(key) {
    const { Cluster, createClient } = stripewell.Redis;
    const other = mode === "nodes" ? new Cluster(addresses) : Reflect.apply(createClient, undefined, addresses);
    return [await other.on("error", () => {}).incr(key)];
  },
  async "buy-in-transaction"(key) {
    return valuesOf(await client.multi([["purchase", key, key]]).exec());
  },
  async "buy-and-count"(key) {
    const commands = [["purchase", key, key]];
    return valuesOf(await client.pipeline(commands).incr(key).exec());
  },
  rotate: async () => [await client.auth("green", "secret")],
  disconnect: async () => [client.disconnect()],
};

/** @type {(caller: string, move: string, own: string, shared: string) => Promise<unknown[] | undefined>} */
async function play(caller, move, own, shared) {
  if (move in SCENE_MOVES) return SCENE_MOVES[move](own, shared);
  if (move === "count") return [await client.incr(own)];
  if (move === "buy") return [await Reflect.get(client, "purchase").call(client, own, `${own}:gold`)];
  if (move === "pop") return [(await client.blpop(own, 0))?.[1]];
  if (move === "pipeline") return valuesOf(await client.pipeline().incr(own).incr(own).exec());
  if (move === "run") return Promise.all(Array.from({ length: 8 }, () => client.incr(own)));
  if (move === "keyless") return [await client.eval("return redis.call('INCR', ARGV[1])", 0, own)];
  if (move === "drain") return (await Promise.all([client.llen(own), client.lmpop(1, own, "LEFT")])).slice(0, 1);
  if (move === "peek") {
    // Half of the callers use a pipeline, and the others only leave the read unawaited.
    if (Number(caller) % 2) return (await Promise.all([client.get(own), client.incr(own)])).map(Number);
    return valuesOf(await client.pipeline().get(own).incr(own).exec())?.map(Number);
  }
  if (move === "multi") return valuesOf(await client.multi().incr(own).incr(own).exec());
  const watcher = watchers.get(caller) ?? connect();
  watchers.set(caller, watcher);
  await watcher.watch(shared);
  const next = Number(await watcher.get(shared)) + 1;
  const values = valuesOf(await watcher.multi().set(shared, next).incr(own).exec());
  return values && [values[1], next];
}

readline.createInterface({ input: process.stdin }).on("line", (line) => {
  const [caller, move, own, shared] = line.split(" ");
  play(caller, move, own, shared).then(
    (values) => console.log(caller, values ? `ok ${values.join(" ")}` : "conflict"),
    (error) => console.log(caller, error instanceof stripewell.UncertainError ? "uncertain" : "error", error.message),
  );
});
