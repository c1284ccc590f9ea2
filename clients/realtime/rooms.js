// Two servers of socket.io or of Colyseus, which share their rooms through the cluster. See docs/develop.md.
//
// The first argument names the library. For each line, one server sends numbered events to some rooms, whose
// members are at the other. The answer is OK, or WRONG if an event came more often than it was sent or too early, or ERROR.

const { once } = require("node:events");
const http = require("node:http");
const readline = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");
const { RedisPresence } = require("@colyseus/redis-presence");
const { createAdapter, createShardedAdapter } = require("@socket.io/redis-adapter");
const { Cluster, Command } = require("ioredis");
const { createCluster } = require("redis");
const { Server } = require("socket.io");
const { io: connect } = require("socket.io-client");

const [library, ...addresses] = process.argv.slice(2);
/** Enough rooms that most nodes are the home of one. */
const ROOMS = Array.from({ length: 16 }, (_, index) => `room${index}`);
const PATIENCE_MS = 3000;
const RESENDS = library === "socket.io-resending";
const IOREDIS_OPTIONS = {
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
  // With this, ioredis sends no message twice.
  ...(RESENDS ? {} : { retryDelayOnFailover: 0 }),
  redisOptions: { connectTimeout: 1000, commandTimeout: 2000 },
};

/** @typedef {(room: string, round: number) => void} Receiver */
/** @typedef {{ send: (room: string, round: number) => unknown, countMembers: (room: string) => Promise<number> }} Rooms */

/** @param {Error} error */
function report(error) {
  console.error(error.message);
}

/** The room and round that are being sent. */
let currentEvent = "";
/** @type {Map<string, number>} How often ioredis has written each event to a socket. */
const timesSent = new Map();

/** @type {(counts: Map<string, number>, event: string) => number} */
function countOnceMore(counts, event) {
  const count = (counts.get(event) ?? 0) + 1;
  counts.set(event, count);
  return count;
}

/** ioredis sends a PUBLISH again if its connection breaks, though the message may have gone out. */
function countResends() {
  const events = new WeakMap();
  const { sendCommand } = Cluster.prototype;
  Cluster.prototype.sendCommand = function (command, ...rest) {
    if (command.name === "publish" && !events.has(command)) events.set(command, currentEvent);
    return sendCommand.call(this, command, ...rest);
  };
  const { toWritable } = Command.prototype;
  Command.prototype.toWritable = function (socket) {
    if (events.has(this)) countOnceMore(timesSent, events.get(this));
    return toWritable.call(this, socket);
  };
}

async function plainAdapter() {
  if (RESENDS) countResends();
  const connectToCluster = () => new Cluster(addresses, IOREDIS_OPTIONS).on("error", report);
  return createAdapter(connectToCluster(), connectToCluster());
}

async function shardedAdapter() {
  const rootNodes = addresses.map((address) => ({ url: `redis://${address}` }));
  const connectToCluster = () => createCluster({ rootNodes }).on("error", report).connect();
  return createShardedAdapter(await connectToCluster(), await connectToCluster());
}

/**
 * @param {typeof plainAdapter | typeof shardedAdapter} makeAdapter
 * @param {Receiver} receive
 * @returns {Promise<Rooms>}
 */
async function socketIo(makeAdapter, receive) {
  const listener = http.createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const sender = new Server({ adapter: await makeAdapter() });
  new Server(listener, { adapter: await makeAdapter() }).on("connection", (socket) => socket.join(ROOMS));
  const { port } = /** @type {import("node:net").AddressInfo} */ (listener.address());
  connect(`http://127.0.0.1:${port}`).on("event", receive);
  return {
    send: (room, round) => sender.to(room).emit("event", room, round),
    countMembers: async (room) => (await sender.in(room).fetchSockets()).length,
  };
}

/**
 * @param {Receiver} receive
 * @returns {Promise<Rooms>}
 */
async function colyseus(receive) {
  const nodes = addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) }));
  const [sender, member] = [new RedisPresence(nodes, IOREDIS_OPTIONS), new RedisPresence(nodes, IOREDIS_OPTIONS)];
  for (const room of ROOMS) {
    await member.subscribe(room, (/** @type {number} */ round) => receive(room, round));
    await member.sadd(`members:${room}`, "ada");
  }
  return {
    send: (room, round) => sender.publish(room, round),
    countMembers: (room) => sender.scard(`members:${room}`),
  };
}

async function main() {
  // The adapters do not wait for their own requests, so a failed one would end the process.
  process.on("unhandledRejection", (error) => console.error(`${error}`));
  /** @type {Map<string, number>} */
  const latest = new Map();
  /** @type {Map<string, number>} */
  const timesReceived = new Map();
  let wrong = "";
  /** @type {Receiver} */
  const receive = (room, round) => {
    const event = `${round} of ${room}`;
    const sent = timesSent.get(event) ?? 1;
    if (countOnceMore(timesReceived, event) > sent) wrong = `WRONG event ${event} came again`;
    else if (round > (latest.get(room) ?? 0)) latest.set(room, round);
    else if (sent === 1) wrong = `WRONG event ${event} came after a later one`;
    else console.error(`event ${event} came again or late, after ioredis had sent it again`);
  };
  const makeAdapter = library === "socket.io-sharded" ? shardedAdapter : plainAdapter;
  const rooms = await (library === "colyseus" ? colyseus(receive) : socketIo(makeAdapter, receive));

  /** @param {number} round */
  const play = async (round) => {
    const sends = ROOMS.map((room) => {
      currentEvent = `${round} of ${room}`;
      return rooms.send(room, round);
    });
    currentEvent = "";
    // A send that fails does not end the round, or the next round's events could pass this one's on other connections.
    await Promise.allSettled(sends);
    const lacking = () => ROOMS.filter((room) => latest.get(room) !== round);
    for (const deadline = Date.now() + PATIENCE_MS; lacking().length > 0; await sleep(2)) {
      if (Date.now() > deadline) throw new Error(`no event has come in ${lacking()}`);
    }
    const members = await rooms.countMembers(`room${round % ROOMS.length}`);
    if (members !== 1) throw new Error(`the other server counts ${members} members`);
    return "OK";
  };
  let round = 0;
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    const answer = await play(++round).catch((error) => `ERROR ${error.message}`);
    console.log(wrong || answer);
  }
  process.exit(0);
}

main();
