// Sends a client's commands, and sends them again, in their first order, until each has ended.

const ioredis = require("ioredis");
const { Call, endOvertaken, Issuer, isWide, PATIENCE_MS, STAND_IN, TRY_TIMEOUT_MS, tagOf } = require("./tickets.js");
const { startTries } = require("./tries.js");

/** @typedef {ioredis.Command} Command */

/**
 * The nodes, or a gateway.
 * @typedef {object} Servers
 * @property {{ status: string }} client
 * @property {(command: Command) => number | undefined} slotOf
 * @property {(slot: number | undefined, asked: string | undefined) => ioredis.Redis | undefined} connectionTo
 * @property {(error: Error) => string | undefined} follow
 * @property {() => void} refresh
 */

/**
 * One command, or a transaction from its MULTI to its EXEC. The last command has the ticket.
 * @typedef {object} Request
 * @property {InstanceType<typeof Call>} call
 * @property {Command[]} commands
 * @property {number} [slot]
 * @property {string} [asked] The node that has answered the last try with ASK.
 * @property {PromiseSettledResult<unknown>[]} [replies]
 */

/**
 * A stage of a pipeline, or a request by itself.
 * @typedef {object} Batch
 * @property {Request[]} requests
 * @property {number} sequence
 * @property {number} round
 * @property {number} deadline
 * @property {Set<Batch>} awaited The batches whose reads must end first, since a repeat would see this one's writes.
 * @property {boolean} [isAwaited]
 * @property {boolean} [hasEnded]
 */

const CLOCK_LIFETIME_MS = 60_000;
const ANY_TAG = Symbol();
const OK = Buffer.from("OK");
const QUEUED = Buffer.from("QUEUED");

/**
 * Whether a command sets up a connection, or changes its mode. ioredis sends some of these by itself.
 * @type {(command: Command, pipeline: unknown) => boolean}
 */
function isForLibrary({ name }, pipeline) {
  if (/subscribe$|^monitor$|^quit$/i.test(name)) return true;
  return !pipeline && /^(hello|auth|client|select|info|cluster|readonly|readwrite)$/i.test(name);
}

/**
 * A read that is sent again must not see a later write of its pipeline. So such a write goes in a later stage.
 * @param {Request[]} requests
 */
function stagesOf(requests) {
  /** @type {Request[][]} */
  const stages = [[]];
  /** @type {Map<string | undefined, { stage: number, isRead: boolean }>} */
  const latest = new Map();
  const isAnyWide = requests.some(({ call }) => call.isWide);
  let floor = 0;
  for (const request of requests) {
    const { isRead } = request.call;
    const tag = isAnyWide ? "" : request.call.tag;
    let stage = stages.length - 1;
    if (request.call.tag !== undefined) {
      const before = latest.get(tag);
      stage = Math.max((before?.stage ?? 0) + Number(Boolean(before?.isRead) && !isRead), floor);
      latest.set(tag, { stage, isRead });
    }
    if (request.call.isBarrier) floor = stage;
    stages[stage] ??= [];
    stages[stage].push(request);
  }
  return stages;
}

class Sender {
  #servers;
  #issuer = new Issuer();
  /** @type {"unread" | "being read" | "read"} */
  #clock = "unread";
  #nextReading = 0;
  /** The WATCHes since the last EXEC. @type {Request[]} */
  #watches = [];
  /** The commands since a MULTI whose EXEC has yet to come. @type {Command[] | undefined} */
  #open;
  /** The pipeline whose commands are arriving. @type {{ stream: unknown, requests: Request[] } | undefined} */
  #arriving;
  /** The batches that wait for another try, and those behind them on the same keys. @type {Batch[]} */
  #backlog = [];
  /** @type {Set<string | undefined>} */
  #backlogTags = new Set();
  /** @type {{ timer: NodeJS.Timeout, dueAt: number } | undefined} */
  #wakeUp;
  #isAwaitingRead = false;
  #isHoldingAll = false;
  /**
   * The batches that the application's running code has made, by the tags that they read. A write of any later code
   * is concurrent with those reads, and need not wait for them.
   * @type {Map<unknown, Batch[]>}
   */
  #recentReads = new Map();
  #sequence = 0;
  #unfinished = 0;
  /** @type {(() => void)[]} */
  #idleWaiters = [];

  /** @param {Servers} servers */
  constructor(servers) {
    this.#servers = servers;
  }

  /**
   * Takes a command from the application. All the commands of a pipeline come at once, with one stream.
   * @type {(command: Command, stream: unknown) => Promise<unknown>}
   */
  take(command, stream) {
    if (this.#arriving?.stream !== stream) this.#endPipeline();
    const request = this.#requestOf(command, Boolean(stream));
    if (request && stream) {
      if (!this.#arriving) queueMicrotask(() => this.#endPipeline());
      this.#arriving ??= { stream, requests: [] };
      this.#arriving.requests.push(request);
    } else if (request) {
      this.#submit([request]);
    }
    return command.promise;
  }

  /** @returns {Promise<void>} */
  whenIdle() {
    this.#endPipeline();
    return new Promise((resolve) => (this.#unfinished ? this.#idleWaiters.push(resolve) : resolve()));
  }

  #endPipeline() {
    const requests = this.#arriving?.requests;
    this.#arriving = undefined;
    for (const stage of requests ? stagesOf(requests) : []) this.#submit(stage);
  }

  /**
   * A transaction is held until its EXEC and sent whole, so that no broken connection can tear it.
   * @type {(command: Command, isInPipeline: boolean) => Request | undefined}
   */
  #requestOf(command, isInPipeline) {
    const name = command.name.toLowerCase();
    if (this.#open && name === "exec") return this.#transactionOf([...this.#open, command]);
    if (this.#open && name === "discard") {
      for (const [index, held] of this.#open.entries()) held.resolve(index ? QUEUED : OK);
      this.#open = undefined;
      command.resolve(OK);
      return this.#requestOf(new ioredis.Command("unwatch", [], {}, () => {}), false);
    }
    if (this.#open || name === "multi") {
      const reply = this.#open ? QUEUED : OK;
      const open = this.#open ?? [];
      this.#open = open;
      open.push(command);
      // If the EXEC comes in the same pipeline, the command gets its real reply. Otherwise its caller may wait for it.
      if (isInPipeline) queueMicrotask(() => this.#open === open && command.resolve(reply));
      else command.resolve(reply);
      return undefined;
    }
    const call = new Call(tagOf(name, command.args), name, isWide(name, command.args));
    const request = { call, commands: [command], slot: this.#servers.slotOf(command) };
    if (name === "watch") this.#watches.push(request);
    if (name === "unwatch") {
      request.slot = this.#watches.at(-1)?.slot;
      this.#watches = this.#watches.filter((watch) => watch.slot !== request.slot);
    }
    return request;
  }

  /** @type {(commands: Command[]) => Request} */
  #transactionOf(commands) {
    this.#open = undefined;
    const keyed = commands.find((it) => tagOf(it.name.toLowerCase(), it.args) !== undefined);
    const slot = keyed ? this.#servers.slotOf(keyed) : this.#watches.at(-1)?.slot;
    const watches = this.#watches.filter((watch) => watch.slot === slot).map((watch) => watch.call);
    this.#watches = this.#watches.filter((watch) => watch.slot !== slot);
    const tag = keyed ? tagOf(keyed.name.toLowerCase(), keyed.args) : watches[0]?.tag;
    const hasAnyTag = commands.some((it) => isWide(it.name.toLowerCase(), it.args));
    return { call: new Call(tag, "exec", hasAnyTag, watches), commands, slot };
  }

  /** @param {Request[]} requests */
  #submit(requests) {
    const batch = this.#batchOf(requests);
    if (this.#clock !== "being read" && performance.now() >= this.#nextReading) this.#readClock();
    for (const { call } of requests.filter(({ call }) => !call.isRead)) {
      const tags = call.isWide ? this.#recentReads.keys() : [call.tag, ANY_TAG];
      for (const reader of [...tags].flatMap((tag) => this.#recentReads.get(tag) ?? [])) {
        reader.isAwaited = true;
        batch.awaited.add(reader);
      }
      // Later writes of this tag wait behind this one.
      this.#recentReads.delete(call.tag);
    }
    for (const { call } of requests.filter(({ call }) => call.isRead)) {
      if (this.#recentReads.size === 0) queueMicrotask(() => this.#forgetReads());
      const tag = call.isWide ? ANY_TAG : call.tag;
      const readers = this.#recentReads.get(tag) ?? [];
      if (readers.at(-1) !== batch) readers.push(batch);
      this.#recentReads.set(tag, readers);
    }
    this.#tryOrHold(batch);
  }

  #forgetReads() {
    this.#endPipeline();
    this.#recentReads.clear();
  }

  /** @param {Batch} batch */
  #tryOrHold(batch) {
    const calls = batch.requests.map(({ call }) => call);
    // A message must not overtake the write that it tells of.
    const hasAnyTag = calls.some((call) => call.tag === undefined || call.isWide);
    const awaitsRead = [...batch.awaited].some((reader) => !reader.hasEnded) || (hasAnyTag && this.#isAwaitingRead);
    const isBehind = this.#isHoldingAll || calls.some((call) => this.#backlogTags.has(call.tag));
    this.#isAwaitingRead ||= awaitsRead;
    this.#isHoldingAll ||= awaitsRead && calls.some((call) => call.isWide);
    // Nothing passes a command with no key, such as FLUSHALL.
    this.#isHoldingAll ||= (awaitsRead || isBehind) && calls.some((call) => call.isBarrier);
    if (awaitsRead || isBehind || (this.#clock === "being read" && batch.round === 0)) this.#hold(batch);
    else this.#try(batch);
  }

  /** @type {(requests: Request[]) => Batch} */
  #batchOf(requests) {
    this.#unfinished++;
    return { requests, sequence: this.#sequence++, round: 0, deadline: Number.POSITIVE_INFINITY, awaited: new Set() };
  }

  /** Only the first reading holds other requests up. */
  #readClock() {
    if (this.#clock === "unread") this.#clock = "being read";
    this.#nextReading = performance.now() + CLOCK_LIFETIME_MS;
    const time = new ioredis.Command("time");
    this.#try(this.#batchOf([{ call: new Call(undefined, "time"), commands: [time] }]));
    time.promise
      .then(([seconds, micros]) => this.#issuer.setClock(Number(seconds) * 1e6 + Number(micros)))
      .catch(() => {
        this.#nextReading = performance.now() + TRY_TIMEOUT_MS;
      })
      .finally(() => {
        this.#clock = "read";
        this.#sendBacklog();
      });
  }

  /** @param {Batch} batch */
  #hold(batch) {
    this.#backlog.push(batch);
    for (const { call } of batch.requests) {
      if (call.isPending && call.tag !== undefined) this.#backlogTags.add(call.tag);
    }
  }

  #sendBacklog() {
    clearTimeout(this.#wakeUp?.timer);
    this.#wakeUp = undefined;
    const backlog = this.#backlog.sort((one, other) => one.sequence - other.sequence);
    this.#backlog = [];
    this.#backlogTags.clear();
    this.#isAwaitingRead = false;
    this.#isHoldingAll = false;
    for (const batch of backlog) this.#tryOrHold(batch);
  }

  /** @param {Batch} batch */
  async #try(batch) {
    const pending = batch.requests.filter(({ call }) => call.isPending);
    await Promise.all(pending.map((request) => this.#tryOne(request)));
    if (pending.some(({ call }) => call.isPending)) {
      this.#servers.refresh();
      endOvertaken(batch.requests.map(({ call }) => call));
      batch.deadline = Math.min(batch.deadline, performance.now() + PATIENCE_MS);
    }
    if (pending.some(({ call }) => call.isPending) && performance.now() < batch.deadline) {
      this.#hold(batch);
      this.#wakeUpIn(batch.round && ((1 + Math.random()) / 2) * (5 << Math.min(batch.round, 6)));
      batch.round++;
      return;
    }
    for (const request of batch.requests) this.#finish(request);
    batch.hasEnded = true;
    batch.awaited.clear();
    if (batch.isAwaited) this.#sendBacklog();
    if (--this.#unfinished === 0) for (const resolve of this.#idleWaiters.splice(0)) resolve();
  }

  /** @param {number} delayMs */
  #wakeUpIn(delayMs) {
    const dueAt = performance.now() + delayMs;
    if (this.#wakeUp && this.#wakeUp.dueAt <= dueAt) return;
    clearTimeout(this.#wakeUp?.timer);
    this.#wakeUp = { timer: setTimeout(() => this.#sendBacklog(), delayMs), dueAt };
  }

  /** @param {Request} request */
  async #tryOne(request) {
    const { call, commands, asked } = request;
    if (call.state === "needs new number") this.#issuer.renumber(call);
    else if (!call.series) this.#issuer.begin(call);
    request.asked = undefined;
    request.replies = undefined;
    const connection = this.#servers.connectionTo(request.slot, asked);
    if (!connection) {
      const message = this.#isOpen() ? "No node is known for the slot" : "Connection is closed.";
      return call.failed(new Error(message), false, this.#isOpen());
    }

    if (asked) startTries(connection, [new ioredis.Command("asking")], []);
    const own = commands[commands.length - 1];
    const last = call.missingScript ? new ioredis.Command("eval", [STAND_IN, ...own.args.slice(1)]) : own;
    const tries = startTries(connection, [...commands.slice(0, -1), last], call.prefix());
    const replies = await Promise.allSettled(tries.map((it) => it.promise));

    const errors = replies.map((reply) => (reply.status === "rejected" ? reply.reason : undefined));
    let error = errors.at(-1);
    if (error && error.name !== "ReplyError") {
      const isPassing = this.#isOpen() && !error.message.includes("subscriber mode");
      call.failed(error, tries[tries.length - 1].wasSent, isPassing);
    } else {
      request.replies = replies;
      // A transaction that was discarded has the reason in the reply to one of its commands.
      if (error?.message.startsWith("EXECABORT")) error = errors.find(Boolean);
      call.replied(error);
      // A script that names no key learns its slot from a redirection.
      if (/^(MOVED|ASK) /.test(error?.message)) request.slot = Number(error.message.split(" ")[1]);
      request.asked = error && this.#servers.follow(error);
    }
    // A WATCH that was sent again could land after a read that it should guard. So it counts as made and then lost:
    // the EXEC names it, gets null, and the application begins again.
    if (call.isPending && own.name.toLowerCase() === "watch") {
      call.replied(undefined);
      request.replies = [{ status: "fulfilled", value: OK }];
      this.#servers.refresh();
    }
  }

  #isOpen() {
    return this.#servers.client.status !== "end" && this.#servers.client.status !== "disconnecting";
  }

  /** @param {Request} request */
  #finish({ call, commands, replies }) {
    this.#issuer.end(call);
    const failure = call.failure();
    for (const [index, command] of commands.entries()) {
      const reply = call.state === "answered" ? replies?.[index] : undefined;
      if (reply?.status === "fulfilled") command.resolve(reply.value);
      else if (!reply) command.reject(/** @type {Error} */ (failure));
      else command.reject(Object.assign(reply.reason, { command: { name: command.name, args: command.args } }));
    }
  }
}

module.exports = { isForLibrary, Sender };
