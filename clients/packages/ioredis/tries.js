// One try of one command on one connection, and the watch that ends a connection that has fallen silent.

const ioredis = require("ioredis");
const { Line } = require("./line.js");
const { TRY_TIMEOUT_MS } = require("./tickets.js");

/** @typedef {ioredis.Command} Command */
/** @typedef {InstanceType<typeof import("./tickets.js").Call>} Call */

const TICK_MS = 250;
const LONG_REQUEST = 1 << 16;

/**
 * What ioredis is shown in the place of each socket. It notes there which defined scripts it has sent whole.
 * @type {WeakMap<object, object>}
 */
const scriptMarks = new WeakMap();

/** @param {object} socket */
function scriptMarkOf(socket) {
  if (!scriptMarks.has(socket)) scriptMarks.set(socket, {});
  return /** @type {object} */ (scriptMarks.get(socket));
}

/**
 * Makes ioredis send each defined script whole, at its next use on this connection.
 * @param {ioredis.Redis} connection
 */
function forgetScripts(connection) {
  scriptMarks.delete(connection.stream);
}

class Try extends ioredis.Command {
  wasSent = false;
  /** Whether it was held back, since its user would not find the receipt of the try before it. */
  hasOtherUser = false;
  /** Whether it follows a call that blocks on its connection, and so waits as long as that. */
  isBehindPop = false;
  /** Where a long request ends among the bytes of its connection. */
  endsAt = 0;
  /** The try before this in its transaction. @type {Try | undefined} */
  previous;

  /**
   * @param {Command} command
   * @param {ioredis.Redis} connection
   * @param {Call} call
   * @param {boolean} isLast The last command of a transaction has the ticket.
   */
  constructor(command, connection, call, isLast) {
    // ioredis knows nothing of this name, so it leaves the reply as it is.
    super("once");
    this.command = command;
    this.connection = connection;
    this.call = call;
    this.ticket = isLast ? call.wholeTicket() : "";
  }

  /** @type {Command["setReplyContext"]} */
  setReplyContext(context) {
    this.command.setReplyContext(context);
  }

  /** @param {object} socket */
  toWritable(socket) {
    if (this.previous?.wasSent === false) this.reject(new Error("The start of the transaction was not sent"));
    if (!this.isSettled) this.#checkUser();
    // ioredis has kept this in its offline queue, though the try has been reported as not sent.
    if (this.isSettled) return "*1\r\n$4\r\nPING\r\n";
    this.wasSent = true;
    // ioredis sends the body of a defined script once for each socket, and takes a refused try for that once. A missing
    // script would tear a transaction, so there, and after any failure, ioredis is shown a socket that it has not seen.
    const needsBody = this.call.name === "exec" || this.call.hasFailed;
    const encoded = this.command.toWritable(needsBody ? {} : scriptMarkOf(socket));
    if (encoded.length > LONG_REQUEST) this.endsAt = this.connection.stream.bytesWritten + encoded.length;
    if (!this.ticket) return encoded;
    const head = `*${this.command.args.length + 3}\r\n$4\r\nONCE\r\n$${this.ticket.length}\r\n${this.ticket}\r\n`;
    const start = encoded.indexOf("\n") + 1;
    if (typeof encoded === "string") return head + encoded.slice(start);
    return Buffer.concat([Buffer.from(head), encoded.subarray(start)]);
  }

  #checkUser() {
    const login = this.connection.condition?.auth;
    const user = Array.isArray(login) ? login[0] : "default";
    this.hasOtherUser = this.call.mayHaveRun && !this.call.isRead && user !== this.call.user;
    if (this.hasOtherUser) this.reject(new Error("The client's user has changed"));
    else this.call.user = user;
  }
}

/**
 * How many bytes the kernel has taken. Node.js shows that only on the handle, for its own timeouts.
 * @param {any} socket
 */
function bytesSentOn(socket) {
  const handle = socket?._handle?._parent ?? socket?._handle;
  return (handle?.bytesWritten ?? 0) - (handle?.writeQueueSize ?? 0);
}

/**
 * A reset discards what the network has yet to deliver, so that it cannot arrive late.
 * @param {any} socket
 */
function closeWithReset(socket) {
  if (!socket.encrypted) return socket.resetAndDestroy();
  // Node.js offers no reset with TLS, but closes the handle beneath. One that is being shut down cannot be reset.
  const tcp = socket._handle?._parent;
  if (tcp?.reset && !socket.writableEnded) tcp.close = tcp.reset;
  socket.destroy();
}

class Watchdog {
  /** @type {InstanceType<typeof Line<Try>>} */
  #tries = new Line();
  /** @type {NodeJS.Timeout | undefined} */
  #timer;
  // It counts ticks, and not time, so that a busy event loop is not taken for a silent server.
  #silentTicks = 0;
  #bytesRead = 0;
  #bytesSent = 0;
  /** @type {Try | undefined} */
  #lastPop;
  #connection;

  /** @param {ioredis.Redis} connection */
  constructor(connection) {
    this.#connection = connection;
    connection.on("close", () => this.#fail(new Error("The connection has closed")));
  }

  /** @param {Try} attempt */
  add(attempt) {
    if (!this.#oldest()) this.#silentTicks = 0;
    this.#tries.add(attempt);
    attempt.isBehindPop = Boolean(this.#lastPop && !this.#lastPop.isSettled);
    if (attempt.call.blocksForMs) this.#lastPop = attempt;
    this.#timer ??= setInterval(() => this.#tick(), TICK_MS).unref();
  }

  /** The oldest try that has not ended. */
  #oldest() {
    while (this.#tries.first?.item.isSettled) this.#tries.delete(this.#tries.first);
    return this.#tries.first?.item;
  }

  #tick() {
    const oldest = this.#oldest();
    if (!oldest) {
      clearInterval(this.#timer);
      this.#timer = undefined;
      return;
    }
    const socket = this.#connection.stream;
    const bytesRead = socket?.bytesRead ?? 0;
    const bytesSent = bytesSentOn(socket);
    // The kernel takes later requests even if the server is gone, so only the oldest's own bytes show progress.
    const isUploading = bytesSent > this.#bytesSent && this.#bytesSent < oldest.endsAt;
    this.#silentTicks = bytesRead === this.#bytesRead && !isUploading ? this.#silentTicks + 1 : 0;
    this.#bytesRead = bytesRead;
    this.#bytesSent = bytesSent;
    if (this.#silentTicks * TICK_MS <= (oldest.wasSent ? oldest.call.allowanceMs : TRY_TIMEOUT_MS)) return;
    // To send a pop again would end the only try of a call behind it.
    const isWaitingPop = oldest.wasSent && !Number.isFinite(oldest.call.blocksForMs) && !oldest.call.isSettling;
    if (isWaitingPop && this.#tries.items().some((attempt) => !attempt.isSettled && attempt.call.hasOneTry)) return;
    oldest.call.silentTries += Number(oldest.wasSent);
    this.#fail(new Error("The server has not answered in time"));
    if (socket && !socket.destroyed && !socket.connecting) closeWithReset(socket);
  }

  /** @param {Error} error */
  #fail(error) {
    for (const attempt of this.#tries.items()) attempt.reject(error);
    this.#tries = new Line();
  }
}

/** @type {WeakMap<ioredis.Redis, Watchdog>} */
const watchdogs = new WeakMap();

/**
 * Sends a command, or a whole transaction.
 * @type {(connection: ioredis.Redis, commands: Command[], call: Call) => Try[]}
 */
function startTries(connection, commands, call) {
  const tries = commands.map((command, index) => new Try(command, connection, call, index === commands.length - 1));
  const watchdog = watchdogs.get(connection) ?? new Watchdog(connection);
  watchdogs.set(connection, watchdog);
  // The tries of one turn leave in one system call, as the commands of ioredis's own pipeline do.
  const socket = connection.stream;
  if (connection.status === "ready" && !socket.writableCorked) {
    socket.cork();
    process.nextTick(() => socket.uncork());
  }
  for (const [index, attempt] of tries.entries()) {
    attempt.previous = tries[index - 1];
    watchdog.add(attempt);
    connection.sendCommand(attempt);
  }
  return tries;
}

module.exports = { forgetScripts, startTries, Try };
