// Makes ioredis run each write exactly once on Stripewell.
//
//   const { Cluster } = require("stripewell-ioredis"); // or Redis, for a gateway
//
// A call gets a ticket, and is sent again with it until it has an answer or 30 s have passed.

const { setImmediate } = require("node:timers/promises");
const ioredis = require("ioredis");
const { isForLibrary, Sender } = require("./sender.js");
const { CONNECT_TIMEOUT_MS, UncertainError } = require("./tickets.js");
const { Try } = require("./tries.js");
const { userOf } = require("./words.js");

/** @typedef {import("./tries.js").Command} Command */

const DEFAULTS = { connectTimeout: CONNECT_TIMEOUT_MS };
/** @type {Pick<ioredis.ClusterOptions, "slotsRefreshTimeout" | "dnsLookup">} */
const CLUSTER_DEFAULTS = {
  slotsRefreshTimeout: 500,
  // ioredis would dial the seeds by their addresses, which a certificate seldom has.
  dnsLookup: (name, callback) => callback(null, name),
};
// ioredis would resend the tail of a transaction by itself, and refuse one whose watch may be lost.
const REQUIRED = /** @type {const} */ ({ autoResendUnfulfilledCommands: false, maintNotifications: "disabled" });

/** @type {WeakMap<object, InstanceType<typeof Sender>>} */
const senders = new WeakMap();

/**
 * A constructor of ioredis may send before the subclass has its fields, so each sender is made at its first use.
 * @type {(client: Redis | Cluster) => InstanceType<typeof Sender>}
 */
function senderOf(client) {
  let sender = senders.get(client);
  if (!sender) {
    sender = new Sender(client instanceof Cluster ? new Nodes(client) : new Gateway(client));
    senders.set(client, sender);
  }
  return sender;
}

/** @type {(client: Redis | Cluster, quit: () => Promise<"OK">, callback?: ioredis.Callback<"OK">) => Promise<"OK">} */
function quitWhenIdle(client, quit, callback) {
  // An automatic pipeline leaves only at the end of this turn of the event loop.
  const result = setImmediate()
    .then(() => senderOf(client).whenIdle())
    .then(quit);
  if (callback) result.then((reply) => callback(null, reply), callback);
  return result;
}

/** @type {(client: Redis | Cluster, reconnect: boolean) => void} */
function noteDisconnection(client, reconnect) {
  const sender = senderOf(client);
  if (reconnect || sender.wasDisconnected) return;
  sender.wasDisconnected = true;
  client.once("connect", () => {
    sender.wasDisconnected = false;
  });
}

/** @type {(client: Redis | Cluster, command: Command, usualUser: string | undefined) => void} */
function noteLogin(client, { name, args }, usualUser) {
  const user = userOf(name.toLowerCase(), args);
  if (user !== undefined && user !== (usualUser || "default")) senderOf(client).hasOtherUser = true;
}

class Gateway {
  /** @param {Redis} client */
  constructor(client) {
    this.client = client;
  }

  slotOf() {
    return 0;
  }

  /** @returns {ioredis.Redis | undefined} */
  connectionTo() {
    return this.client;
  }

  follow() {
    return undefined;
  }

  refresh() {}
}

class Nodes {
  /** @param {Cluster} client */
  constructor(client) {
    this.client = client;
    /** ioredis declares the pool and the mapper private. @type {any} */
    this.inside = client;
  }

  /** @param {Command} command */
  slotOf(command) {
    return command.getSlot() ?? undefined;
  }

  /** @type {(slot: number | undefined, asked: string | undefined) => ioredis.Redis | undefined} */
  connectionTo(slot, asked) {
    if (this.client.status === "wait") this.client.connect().catch(() => {});
    if (this.client.status !== "ready") return undefined;
    const address = asked ?? this.client.slots[slot ?? Math.floor(Math.random() * 16384)]?.[0];
    if (!address) return undefined;
    const colon = address.lastIndexOf(":");
    const pool = this.inside.connectionPool;
    const node = { host: address.slice(0, colon), port: Number(address.slice(colon + 1)) };
    return pool.getInstanceByKey(address) ?? pool.findOrCreate(node);
  }

  /**
   * Learns from a redirection, and returns the node that an ASK names.
   * @param {Error} error
   */
  follow(error) {
    const [code, slot, target] = error.message.split(" ");
    if (code !== "MOVED" && code !== "ASK") return undefined;
    const { host, port } = this.inside.natMapper(target);
    if (code === "ASK") return `${host}:${port}`;
    this.client.slots[Number(slot)] = [`${host}:${port}`];
    return undefined;
  }

  refresh() {
    if (this.client.status === "ready") this.client.refreshSlotsCache();
  }
}

/** ioredis's Redis with tickets, for a gateway. */
class Redis extends ioredis.Redis {
  /** @param {any[]} args */
  constructor(...args) {
    // ioredis takes up to three arguments in any order, and the first value of each option.
    const options = Object.assign({}, ...args.filter((arg) => typeof arg === "object").reverse());
    const others = args.filter((arg) => typeof arg !== "object");
    super(.../** @type {[any]} */ ([...others, { ...DEFAULTS, ...options, ...REQUIRED }]));
  }

  /** @type {(...args: any[]) => any} */
  static createClient(...args) {
    return new Redis(...args);
  }

  disconnect(reconnect = false) {
    noteDisconnection(this, reconnect);
    super.disconnect(reconnect);
  }

  /** @type {ioredis.Redis["sendCommand"]} */
  sendCommand(command, stream) {
    noteLogin(this, command, this.options.username);
    if (command instanceof Try || isForLibrary(command, stream)) return super.sendCommand(command);
    return senderOf(this).take(command, stream);
  }

  /** @param {ioredis.Callback<"OK">} [callback] */
  quit(callback) {
    return quitWhenIdle(this, () => super.quit(), callback);
  }

  /** @type {(override?: object) => any} */
  duplicate(override) {
    return new Redis({ ...this.options, ...override });
  }
}

/** ioredis's Cluster with tickets. */
class Cluster extends ioredis.Cluster {
  /**
   * @param {ioredis.ClusterNode[]} startupNodes
   * @param {Omit<ioredis.ClusterOptions, "redisOptions"> & { redisOptions?: object }} options
   */
  constructor(startupNodes, options = {}) {
    const redisOptions = { ...DEFAULTS, ...options.redisOptions, ...REQUIRED };
    // With these delays at 0, a pipeline that has failed here is not sent again by ioredis.
    const delays = { retryDelayOnFailover: 0, retryDelayOnClusterDown: 0 };
    super(startupNodes, { ...CLUSTER_DEFAULTS, ...options, ...delays, redisOptions });
  }

  disconnect(reconnect = false) {
    noteDisconnection(this, reconnect);
    super.disconnect(reconnect);
  }

  /** @type {ioredis.Cluster["sendCommand"]} */
  sendCommand(command, stream, node) {
    noteLogin(this, command, this.options.redisOptions?.username);
    if (isForLibrary(command, stream)) return super.sendCommand(command);
    return senderOf(this).take(command, stream, node?.slot);
  }

  /** @param {ioredis.Callback<"OK">} [callback] */
  quit(callback) {
    return quitWhenIdle(this, () => super.quit(), callback);
  }

  /** @type {(startupNodes?: ioredis.ClusterNode[], override?: ioredis.ClusterOptions) => any} */
  duplicate(startupNodes, override) {
    /** @type {any} */
    const { startupNodes: own, options } = this;
    const redisOptions = { ...options.redisOptions, ...override?.redisOptions };
    return new Cluster(startupNodes?.length ? startupNodes : [...own], { ...options, ...override, redisOptions });
  }
}

// ioredis's own guide makes a cluster's client by `new Redis.Cluster`.
Object.defineProperties(Redis, { Cluster: { value: Cluster }, Redis: { value: Redis }, default: { value: Redis } });

module.exports = { Cluster, Redis, UncertainError };
