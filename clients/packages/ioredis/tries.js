// One try of one command on one connection, and the watch that ends a connection that has fallen silent.

const ioredis = require("ioredis");
const { TRY_TIMEOUT_MS } = require("./tickets.js");

/** @typedef {ioredis.Command} Command */

const TICK_MS = 250;

class Try extends ioredis.Command {
  wasSent = false;
  /** The try before this in its transaction. @type {Try | undefined} */
  previous;

  /**
   * @param {Command} command
   * @param {string[]} prefix
   */
  constructor(command, prefix) {
    // ioredis knows nothing of this name, so it leaves the reply as it is.
    super("once");
    this.command = command;
    this.prefix = prefix;
  }

  /** @type {Command["setReplyContext"]} */
  setReplyContext(context) {
    this.command.setReplyContext(context);
  }

  /** @param {object} socket */
  toWritable(socket) {
    if (this.previous?.wasSent === false) this.reject(new Error("The start of the transaction was not sent"));
    // ioredis has kept this in its offline queue, though the try has been reported as not sent.
    if (this.isSettled) return "*1\r\n$4\r\nPING\r\n";
    this.wasSent = true;
    const encoded = this.command.toWritable(socket);
    if (this.prefix.length === 0) return encoded;
    const count = this.command.args.length + 1 + this.prefix.length;
    const head = `*${count}\r\n${this.prefix.map((word) => `$${word.length}\r\n${word}\r\n`).join("")}`;
    const start = encoded.indexOf("\n") + 1;
    if (typeof encoded === "string") return head + encoded.slice(start);
    return Buffer.concat([Buffer.from(head), encoded.subarray(start)]);
  }

  /** How long the connection may be silent while this is its oldest try. */
  allowanceMs() {
    const blocksFor = this.command.extractBlockingTimeout() ?? undefined;
    return TRY_TIMEOUT_MS + (blocksFor === 0 ? Number.POSITIVE_INFINITY : (blocksFor ?? 0));
  }
}

class Watchdog {
  /** @type {Set<Try>} */
  #tries = new Set();
  /** @type {NodeJS.Timeout | undefined} */
  #timer;
  // It counts ticks, and not time, so that a busy event loop is not taken for a silent server.
  #silentTicks = 0;
  #bytesRead = 0;
  #connection;

  /** @param {ioredis.Redis} connection */
  constructor(connection) {
    this.#connection = connection;
    connection.on("close", () => this.#fail(new Error("The connection has closed")));
  }

  /** @param {Try} attempt */
  add(attempt) {
    if (this.#tries.size === 0) this.#silentTicks = 0;
    this.#tries.add(attempt);
    const remove = () => this.#tries.delete(attempt);
    attempt.promise.then(remove, remove);
    this.#timer ??= setInterval(() => this.#tick(), TICK_MS).unref();
  }

  #tick() {
    const [oldest] = this.#tries;
    if (!oldest) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      return;
    }
    const socket = this.#connection.stream;
    const bytesRead = socket?.bytesRead ?? 0;
    this.#silentTicks = bytesRead === this.#bytesRead ? this.#silentTicks + 1 : 0;
    this.#bytesRead = bytesRead;
    if (this.#silentTicks * TICK_MS <= (oldest.wasSent ? oldest.allowanceMs() : TRY_TIMEOUT_MS)) return;
    this.#fail(new Error("The server has not answered in time"));
    if (!socket || socket.destroyed || socket.connecting) return;
    // A reset discards what the network has yet to deliver, so that it cannot arrive late. TLS offers none.
    if ("encrypted" in socket) socket.destroy();
    else socket.resetAndDestroy();
  }

  /** @param {Error} error */
  #fail(error) {
    for (const attempt of this.#tries) attempt.reject(error);
    this.#tries.clear();
  }
}

/** @type {WeakMap<ioredis.Redis, Watchdog>} */
const watchdogs = new WeakMap();

/**
 * Sends a command, or a whole transaction. The prefix goes before the last command.
 * @type {(connection: ioredis.Redis, commands: Command[], prefix: string[]) => Try[]}
 */
function startTries(connection, commands, prefix) {
  const tries = commands.map((command, index) => new Try(command, index === commands.length - 1 ? prefix : []));
  const watchdog = watchdogs.get(connection) ?? new Watchdog(connection);
  watchdogs.set(connection, watchdog);
  for (const [index, attempt] of tries.entries()) {
    attempt.previous = tries[index - 1];
    watchdog.add(attempt);
    connection.sendCommand(attempt);
  }
  return tries;
}

module.exports = { startTries, Try };
