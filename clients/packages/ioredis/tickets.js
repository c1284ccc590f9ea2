// Decides what to do after each try of a call. It does no I/O. See docs/tickets.md.

const { blockingTimeOf, isKeyless, keysOf, PASSABLE, READS, SCRIPT, tagOf } = require("./words.js");

/** @typedef {import("./words.js").Word} Word */

// How long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it.
const TRY_TIMEOUT_MS = 2000;
const CONNECT_TIMEOUT_MS = 1000;
// How long a call is tried again after its first failure. Receipts last longer.
const PATIENCE_MS = 30_000;
// A node refuses a request within 3 s, so a try that has lasted this long was blocked in good order.
const HAS_BLOCKED_MS = 4000;
// A pop with no timeout is sent again this often, since its node may be frozen or gone.
const LONGEST_WAIT_MS = 30_000;
// A command such as KEYS may be slow, and has no second try.
const ONLY_TRY_TIMEOUT_MS = 10_000;

// Each of these says that one try has not run, and nothing of an earlier try.
const PASSING_REFUSAL = /^(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS)\b/;
// The application has to act on these, unless a try may have run.
const HANDED_ON_REFUSAL = /^(OVERLOADED|OOM|LOADING|BUSY|ERR max number of clients)\b/;
const LASTING_REFUSAL = /^(NOAUTH|NOPERM|WRONGPASS|EXECABORT|ERR tickets need|ERR unknown command)\b/;
const WRONG_NUMBER = /^(UNCERTAIN forgotten|ERR ticket ahead) ([0-9a-fA-F]+)/;
// A node puts this before a script's own error, if that begins as a refusal does.
const SCRIPT_ERROR = /^SCRIPTERROR /;
// A node of 0.4.0 does not. So a script is sent with a new number only after a node's very words.
const WORDS_ON_NUMBER = /this ticket is (behind its client's|too old to have)|take a ticket's number from TIME/;

const NOT_RUN = "NOTRUN the script has not run";
// This script settles a write when it is sent under that write's ticket. It gets the write's receipt, or leaves a
// receipt of its own, after which the write cannot run.
const STAND_IN = `return redis.error_reply('${NOT_RUN}')`;
// A node of 0.4.0 that runs no scripts leaves the second of these as that receipt.
const SHUT_OUT = /^(NOTRUN |ERR scripts are turned off)/;

/** @type {Call[]} */
const NO_CALLS = [];

/** The request may or may not have run. */
class UncertainError extends Error {
  name = "UncertainError";
}

/** One command or one transaction, with all its tries. */
class Call {
  /** @type {"needs try" | "needs new number" | "answered" | "given up"} */
  state = "needs try";
  mayHaveRun = false;
  /** @type {Error | undefined} */
  cause;
  deadline = Number.POSITIVE_INFINITY;
  silentTries = 0;
  hasFailed = false;
  /** If it could not be sent again after a try that may have run, then that try must last. */
  mayRepeat = true;
  /** The user of the latest try that was sent. A receipt belongs to its user. @type {string | undefined} */
  user;
  /** Whether the stand-in is sent in its place. */
  isSettling = false;
  /** Whether that is because it has waited behind a pop, where its lane may forget its number. */
  isOverdue = false;
  /** The NOSCRIPT that the stand-in is sent for, if that is why. @type {Error | undefined} */
  missingScript;
  /** The given-up write that this call is only a stand-in for. @type {Call | undefined} */
  left;
  /** What a node has said of a number that it would not take. */
  hint = 0;
  isAhead = false;
  /** @type {InstanceType<typeof import("./issuer.js").Series> | undefined} */
  series;
  /** Its places in that series. @type {import("./line.js").Place<number> | undefined} */
  amongWaiting;
  /** @type {import("./line.js").Place<number> | undefined} */
  amongDivided;
  number = 0;
  fence = 0;
  ticket = "";

  /**
   * @param {string} name
   * @param {Word[]} args
   * @param {Call[]} queued The commands of a transaction.
   * @param {Call[]} watches The WATCHes without which it must not run.
   */
  constructor(name, args, queued = NO_CALLS, watches = NO_CALLS) {
    this.name = name;
    this.hasTicket = !isKeyless(name, args);
    /** One key of each tag. @type {Word[]} */
    this.keys = this.hasTicket ? keysOf(name, args) : [];
    /** A barrier may use any key: it is a command such as FLUSHALL, or a script that names no key. */
    this.isBarrier = this.keys.length === 0 && name !== "exec" && !PASSABLE.test(name);
    this.isFlush = name.startsWith("flush");
    this.mayPublish = name.endsWith("publish") || (SCRIPT.test(name) && !READS.has(name));
    for (const part of name === "exec" ? [...queued, ...watches] : NO_CALLS) {
      this.hasTicket ||= part.hasTicket;
      this.isBarrier ||= part.isBarrier;
      this.isFlush ||= part.isFlush;
      this.mayPublish ||= part.mayPublish;
      for (const key of part.keys) this.keys.push(key);
    }
    if (this.keys.length > 1) this.keys = [...new Map(this.keys.map((key) => [tagOf(key), key])).values()];
    this.tags = this.keys.map(tagOf);
    this.blocksForMs = blockingTimeOf(name, args);
    this.isRead = READS.has(name) || name === "watch";
    this.isDivided = this.keys.length > 1 && !this.isRead;
    this.maySettle = this.keys.length === 1 && !this.isRead && !this.isBarrier;
    this.watches = watches;
  }

  get isPending() {
    return this.state === "needs try" || this.state === "needs new number";
  }

  get needsSettling() {
    return this.isPending && this.mayHaveRun && this.maySettle;
  }

  /** Whether it has no second try, and is more than a probe. */
  get hasOneTry() {
    return !this.hasTicket && (this.mayPublish || this.isBarrier);
  }

  /** Nothing passes a barrier, in either direction. So neighbours are sent together only if this is equal. */
  get phase() {
    return this.isBarrier ? `${this.hasTicket} ${this.isRead}` : "";
  }

  /** How long the connection may be silent while this try is its oldest. A slow request gets longer each time. */
  get allowanceMs() {
    if (this.isBarrier && !this.hasTicket) return ONLY_TRY_TIMEOUT_MS;
    if (this.isSettling || !this.blocksForMs) return TRY_TIMEOUT_MS << Math.min(this.silentTries, 3);
    // A repeat of XREAD could miss entries.
    const waitsInFull = Number.isFinite(this.blocksForMs) || this.isRead || !this.mayRepeat;
    return TRY_TIMEOUT_MS + (waitsInFull ? this.blocksForMs : LONGEST_WAIT_MS);
  }

  /** The ticket of the next try, with its watches, or "" if it has none. */
  wholeTicket() {
    let whole = this.hasTicket ? this.ticket : "";
    for (const watch of this.isSettling ? NO_CALLS : this.watches) whole += `.${watch.number.toString(16)}`;
    return whole;
  }

  /**
   * The arguments of the EVAL that is the stand-in.
   * @param {string} tag The tag in whose slot it runs.
   */
  standInArgs(tag = this.tags[0]) {
    return [STAND_IN, 1, this.keys[this.tags.indexOf(tag)]];
  }

  /**
   * Records a try with no reply. One that is passing is worth another try.
   * @type {(cause: Error, wasSent: boolean, isPassing: boolean) => void}
   */
  failed(cause, wasSent, isPassing) {
    this.cause = cause;
    this.mayHaveRun ||= wasSent;
    this.#tryAgainIf(isPassing);
  }

  /**
   * Records a server's reply, which is undefined unless it is an error.
   * @param {Error | undefined} error
   */
  replied(error) {
    this.cause = error;
    if (!error) return this.#settle("answered");
    const text = error.message;
    const number = WRONG_NUMBER.exec(text);
    const isSuperseded = text.startsWith("SUPERSEDED");
    if (text.startsWith("UNCERTAIN") && !number) {
      this.failed(error, true, true);
    } else if (PASSING_REFUSAL.test(text)) {
      this.#tryAgainIf(true);
    } else if (HANDED_ON_REFUSAL.test(text)) {
      this.#tryAgainIf(this.mayHaveRun);
    } else if (this.left || (SCRIPT.test(this.name) && (number || isSuperseded) && !WORDS_ON_NUMBER.test(text))) {
      this.#settle("answered");
    } else if (number) {
      this.hint = Number.parseInt(number[2], 16);
      this.isAhead = number[1] === "ERR ticket ahead";
      this.state = this.mayHaveRun ? "given up" : "needs new number";
    } else if (SHUT_OUT.test(text) && this.missingScript) {
      this.cause = this.missingScript;
      this.#settle("given up");
    } else if (isSuperseded || (SHUT_OUT.test(text) && this.mayHaveRun)) {
      // The number is shut out, by a fence or by the stand-in. A try that had run would have left its receipt.
      this.hint = 0;
      this.isAhead = false;
      this.#settle("needs new number");
    } else if (LASTING_REFUSAL.test(text)) {
      // If the user may run no scripts, the write itself is sent again.
      this.#tryAgainIf(this.isSettling && !this.missingScript);
      this.isOverdue = this.isSettling = false;
      this.maySettle = false;
    } else if (text.startsWith("NOSCRIPT") && this.name.startsWith("evalsha") && this.mayHaveRun) {
      this.missingScript = error;
      this.isSettling = true;
      this.#tryAgainIf(this.maySettle);
    } else {
      error.message = text.replace(SCRIPT_ERROR, "");
      this.#settle("answered");
    }
  }

  /**
   * Ends a call for a reason that is no reply to it.
   * @param {string} why
   */
  giveUp(why) {
    this.state = "given up";
    // The colon keeps ioredis from sending a pipeline again.
    this.cause = new Error(this.mayHaveRun ? why : `TRYAGAIN: nothing was changed, ${why}`);
  }

  /**
   * Hears how long a try that has failed took. A wait in good order is no failure, so the time begins anew.
   * @param {number} tookMs
   * @param {boolean} wasBehindPop Whether the try had to wait for a call that blocks.
   */
  noteWait(tookMs, wasBehindPop) {
    const hasBlocked = HAS_BLOCKED_MS < tookMs && (wasBehindPop || tookMs < this.blocksForMs);
    if (hasBlocked || !Number.isFinite(this.deadline)) this.deadline = performance.now() + PATIENCE_MS;
    if (hasBlocked && wasBehindPop && this.needsSettling) this.isOverdue = this.isSettling = true;
  }

  /** Whether it has time for another try. */
  isPatient() {
    this.noteWait(0, false);
    return performance.now() <= this.deadline;
  }

  /** The error to report once the tries have ended, if there is one. */
  failure() {
    const cause = this.cause;
    if (this.state === "answered" || !cause) return cause;
    if (this.mayHaveRun) {
      // ioredis sends a defined script anew if it finds this code anywhere in the text.
      const last = cause.message.replace("NOSCRIPT ", "");
      return new UncertainError(`UNCERTAIN the request may or may not have run (its last try got: ${last})`, { cause });
    }
    if (/^(MOVED|ASK|TRYAGAIN) /.test(cause.message) || this.state === "needs new number") {
      return new Error(`TRYAGAIN: nothing was changed (its last try got: ${cause.message})`, { cause });
    }
    return cause;
  }

  /** @param {Call["state"]} state */
  #settle(state) {
    this.state = state;
    this.mayHaveRun = false;
    this.isOverdue = this.isSettling = false;
    this.missingScript = undefined;
  }

  /** @param {boolean} isWorthIt */
  #tryAgainIf(isWorthIt) {
    this.state = isWorthIt && (this.hasTicket || !this.mayHaveRun) ? "needs try" : "given up";
  }
}

module.exports = { Call, CONNECT_TIMEOUT_MS, TRY_TIMEOUT_MS, UncertainError };
