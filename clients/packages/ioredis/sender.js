// Sends a client's commands, and sends them again, in their first order, until each has ended.

const ioredis = require("ioredis");
const { Issuer } = require("./issuer.js");
const { Order } = require("./order.js");
const { Call, TRY_TIMEOUT_MS } = require("./tickets.js");
const { forgetScripts, startTries } = require("./tries.js");

/** @typedef {ioredis.Command} Command */

/**
 * The nodes, or a gateway.
 * @typedef {object} Servers
 * @property {{ status: string, isCluster: boolean }} client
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
 * @property {import("./order.js").Entry} [entry] Its place in the order, until it has ended.
 * @property {string} [asked] The node that has answered the last try with ASK.
 * @property {ioredis.Redis} [connection] The connection of the latest try, and that try.
 * @property {InstanceType<typeof import("./tries.js").Try>} [attempt]
 * @property {PromiseSettledResult<unknown>[]} [replies]
 * @property {Request} [follower] The write that waits for this stand-in.
 * @property {boolean} [hasFailedOthers] Whether this WATCH has failed a transaction of another slot.
 */

const CLOCK_LIFETIME_MS = 60_000;
const CROSS_SLOT = "CROSSSLOT Keys in request don't hash to the same slot as the watched keys";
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

/** @param {PromiseSettledResult<unknown> | undefined} reply */
function errorOf(reply) {
  return reply?.status === "rejected" ? reply.reason : undefined;
}

/** @param {Command} command */
function callOf(command) {
  return new Call(command.name.toLowerCase(), command.args);
}

/**
 * It has each usual field from the start, since to add one takes memory and time.
 * @type {(call: InstanceType<typeof Call>, commands: Command[], slot: number | undefined) => Request}
 */
function newRequest(call, commands, slot) {
  const none = undefined;
  return { call, commands, slot, entry: none, asked: none, connection: none, attempt: none, replies: none };
}

class Sender {
  /** Whether the application has disconnected the client since it last connected. */
  wasDisconnected = false;
  /** Whether the application has logged a connection in as another user, whose receipts no other connection finds. */
  hasOtherUser = false;
  #servers;
  #issuer = new Issuer();
  #order;
  /** Only the first reading of the clock holds requests up. @type {Request[] | undefined} */
  #awaitingClock = [];
  #nextReading = 0;
  /** The WATCHes since the last EXEC. @type {Request[]} */
  #watches = [];
  /** The commands since a MULTI whose EXEC has yet to come. @type {Command[] | undefined} */
  #open;
  /** @type {(() => void)[]} */
  #idleWaiters = [];

  /** @param {Servers} servers */
  constructor(servers) {
    this.#servers = servers;
    this.#order = new Order(
      {
        sendIfBehind: (request, behind) => this.#sendIfBehind(request, behind),
        finish: (request) => this.#finish(request),
      },
      !servers.client.isCluster,
    );
  }

  /**
   * Takes a command from the application. The commands of a pipeline have a stream, and at the nodes a slot, to which
   * those with no key go.
   * @type {(command: Command, stream: unknown, pipelineSlot?: number) => Promise<unknown>}
   */
  take(command, stream, pipelineSlot) {
    const request = this.#requestOf(command, Boolean(stream));
    if (request) {
      request.slot ??= pipelineSlot;
      if (performance.now() >= this.#nextReading) this.#readClock();
      this.#awaitingClock?.push(request);
      this.#order.add(request, this.#awaitingClock ? 1 : 0);
    }
    return command.promise;
  }

  /** @returns {Promise<void>} */
  whenIdle() {
    return new Promise((resolve) => (this.#order.isIdle ? resolve() : this.#idleWaiters.push(resolve)));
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
    const request = newRequest(callOf(command), [command], this.#servers.slotOf(command));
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
    const queued = commands.slice(1, -1).map(callOf);
    const keyed = queued.findIndex((call) => call.keys.length > 0);
    const slot = keyed >= 0 ? this.#servers.slotOf(commands[keyed + 1]) : this.#watches.at(-1)?.slot;
    const own = this.#watches.filter((watch) => watch.slot === slot).map((watch) => watch.call);
    const others = this.#watches.filter((watch) => watch.slot !== slot);
    const call = new Call("exec", [], queued, own);
    // A watch in another slot cannot guard this transaction. It stays open, since it may be another caller's.
    if (others.some((watch) => !watch.hasFailedOthers)) call.replied(new ioredis.ReplyError(CROSS_SLOT));
    else this.#watches = others;
    for (const watch of others) watch.hasFailedOthers = true;
    return newRequest(call, commands, slot);
  }

  #readClock() {
    this.#nextReading = performance.now() + CLOCK_LIFETIME_MS;
    const time = new ioredis.Command("time");
    this.#order.addAside(newRequest(callOf(time), [time], undefined));
    time.promise
      .then(([seconds, micros]) => this.#issuer.setClock(Number(seconds) * 1e6 + Number(micros)))
      .catch(() => {
        this.#nextReading = performance.now() + TRY_TIMEOUT_MS;
      })
      .finally(() => {
        const held = this.#awaitingClock ?? [];
        this.#awaitingClock = undefined;
        for (const request of held) this.#order.release(request);
      });
  }

  /** @type {(request: Request, behind: Request[]) => boolean} */
  #sendIfBehind(request, behind) {
    const connection = this.#servers.connectionTo(request.slot, request.asked);
    if (behind.some((earlier) => earlier.connection !== connection || earlier.attempt?.isSettled)) return false;
    const standIns = request.call.ticket ? [] : this.#issuer.standInsBefore(request.call);
    for (const call of standIns) {
      const command = new ioredis.Command("eval", call.standInArgs(), {}, () => {});
      this.#order.hold(request);
      this.#order.addAside({ ...newRequest(call, [command], this.#servers.slotOf(command)), follower: request });
    }
    if (standIns.length > 0) return false;
    this.#try(request, connection);
    return true;
  }

  /** @type {(request: Request, connection: ioredis.Redis | undefined) => Promise<void>} */
  async #try(request, connection) {
    const { call } = request;
    const beganAt = performance.now();
    this.#issuer.prepare(call);
    call.mayRepeat = !this.hasOtherUser;
    const tries = connection ? this.#startTries(request, connection) : [];
    request.connection = connection;
    request.attempt = tries.at(-1);
    request.asked = undefined;
    request.replies = undefined;
    const replies = await Promise.allSettled(tries.map((it) => it.promise));

    let error = errorOf(replies.at(-1));
    if (!request.attempt) {
      const message = this.#isOpen() ? "No node is known for the slot" : "Connection is closed.";
      call.failed(new Error(message), false, this.#isOpen());
    } else if (error && error.name !== "ReplyError") {
      const isPassing = this.#isOpen() && !request.attempt.hasOtherUser && !error.message.includes("subscriber mode");
      call.failed(error, request.attempt.wasSent, isPassing);
    } else {
      request.replies = replies;
      // A transaction that was discarded has the reason in the reply to one of its commands.
      if (error?.message.startsWith("EXECABORT")) error = replies.map(errorOf).find(Boolean);
      // A script that names no key learns its slot from a redirection.
      if (error && /^(MOVED|ASK) /.test(error.message)) request.slot = Number(error.message.split(" ")[1]);
      request.asked = error && this.#servers.follow(error);
      // ioredis would send a script of defineCommand again by itself, out of turn. The next try has its body.
      const isDefined = request.commands[0].constructor.name === "CustomScriptCommand";
      if (isDefined && !call.hasFailed && error?.message.startsWith("NOSCRIPT")) call.failed(error, false, true);
      else call.replied(error);
      // The node lacks the script, or has refused the try that had its body. This call may get no other try.
      if (isDefined && call.state !== "answered") forgetScripts(request.attempt.connection);
    }
    if (call.isPending || call.mayHaveRun) this.#servers.refresh();
    if (call.isPending) this.#afterFailure(request, performance.now() - beganAt);
    this.#order.tried(request);
  }

  /** @type {(request: Request, connection: ioredis.Redis) => InstanceType<typeof import("./tries.js").Try>[]} */
  #startTries({ call, commands, asked }, connection) {
    // The try behind this fails with it, and reports that.
    if (asked) startTries(connection, [new ioredis.Command("asking")], new Call("ping", []))[0].promise.catch(() => {});
    return startTries(connection, call.isSettling ? [new ioredis.Command("eval", call.standInArgs())] : commands, call);
  }

  /** @type {(request: Request, tookMs: number) => void} */
  #afterFailure(request, tookMs) {
    const { call } = request;
    call.hasFailed = true;
    call.noteWait(tookMs, Boolean(request.attempt?.isBehindPop));
    if (call.name === "watch") {
      // A WATCH that was sent again could land after a read that it should guard. So it counts as made and then lost:
      // the EXEC names it, gets null, and the application begins again.
      call.replied(undefined);
      request.replies = [{ status: "fulfilled", value: OK }];
    } else if (this.hasOtherUser && call.mayHaveRun && !call.isRead) {
      call.state = "given up";
    }
  }

  #isOpen() {
    return this.#servers.client.status !== "end" && this.#servers.client.status !== "disconnecting";
  }

  /** @param {Request} request */
  #finish({ call, commands, replies, follower }) {
    this.#issuer.end(call);
    // Libraries such as BullMQ end a wait by disconnecting, and expect ioredis's own error.
    const isAbandoned = call.state !== "answered" && this.wasDisconnected && !this.#isOpen();
    const failure = isAbandoned ? new Error("Connection is closed.") : call.failure();
    // The stand-in gets only the last reply of a transaction.
    const missing = commands.length - (replies?.length ?? 0);
    for (const [index, command] of commands.entries()) {
      const reply = replies?.[index - missing] ?? { status: "fulfilled", value: index ? QUEUED : OK };
      if (call.state !== "answered" || !replies) command.reject(/** @type {Error} */ (failure));
      else if (reply.status === "fulfilled") command.resolve(reply.value);
      else command.reject(Object.assign(reply.reason, { command: { name: command.name, args: command.args } }));
    }
    if (follower && call.state !== "answered") follower.call.giveUp("since an earlier command may yet run");
    if (follower) this.#order.release(follower);
    if (this.#order.isIdle) for (const resolve of this.#idleWaiters.splice(0)) resolve();
  }
}

module.exports = { isForLibrary, Sender };
