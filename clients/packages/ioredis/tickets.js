// Numbers a client's calls, and decides what to do after each try. It does no I/O. See docs/tickets.md.

const { randomBytes } = require("node:crypto");

// How long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it.
const TRY_TIMEOUT_MS = 2000;
const CONNECT_TIMEOUT_MS = 1000;
// How long a call is tried again after its first failure. Receipts last longer.
const PATIENCE_MS = 30_000;

// These have no key, and so no receipt. Neither has a command with no argument.
const KEYLESS = new RegExp(
  "^(acl|auth|client|cluster|clusterscan|command|config|debug|echo|flushall|flushdb|function|hello|info|keys|latency" +
    "|memory|once|ping|s?publish|pubsub|scan|script|select|slowlog|wait|.*subscribe)$",
);
// Of those, these neither change nor show any key, so a later command may pass them.
const PASSABLE = /^(s?publish|ping|echo|time)$/;
const BLOCKING = /^(bl(pop|move|mpop)|brpop(lpush)?|bz(pop(min|max)|mpop)|xread(group)?)$/;
// These leave no receipt, so a repeat reads again.
const READS = new Set(
  `bitcount bitfield_ro bitpos dump eval_ro evalsha_ro exists expiretime get getbit getrange hexists
  hexpiretime hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals lcs
  lindex llen lpos lrange mget object pexpiretime pfcount pttl scard sdiff sinter sintercard sismember
  smembers smismember sort_ro srandmember sscan strlen substr sunion touch ttl type xinfo xlen xpending
  xrange xread xrevrange zcard zcount zdiff zinter zintercard zlexcount zmscore zrandmember zrange
  zrangebylex zrangebyscore zrank zrevrange zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion`.split(/\s+/),
);
const KEY_IS_SECOND = /^(object|xinfo|xgroup|bitop|[lz]mpop|zunion|zinter|zdiff|[sz]intercard)$/;
const MANY_KEYS = /^(mget|mset|del|unlink|exists|touch)$/;
const SCRIPT = /^(eval|evalsha|fcall)(_ro)?$/;

// Each of these says that one try has not run, and nothing of an earlier try.
const PASSING_REFUSAL = /^(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS|LOADING)\b/;
const LACK_OF_ROOM = /^(OVERLOADED|OOM|BUSY|ERR max number of clients)\b/;
const LASTING_REFUSAL = /^(NOAUTH|NOPERM|WRONGPASS|EXECABORT|ERR tickets need|ERR unknown command)\b/;
const WRONG_NUMBER = /^(UNCERTAIN forgotten|ERR ticket ahead) ([0-9a-fA-F]+)/;

// If a script's reply is lost and the next node lacks the script, this is sent under the same ticket. It gets the
// script's receipt, or leaves a receipt of its own, after which the script cannot run.
const STAND_IN = "return redis.error_reply('NOTRUN the script has not run')";

/** The request may or may not have run. */
class UncertainError extends Error {
  name = "UncertainError";
}

/** The rising numbers of one id. A client begins a new series if its numbers must go back. */
class Series {
  client = randomBytes(8).toString("hex");
  last = 0;
  fence = 0;
  /** The numbers of the calls that have not ended, in rising order. @type {Set<number>} */
  waiting = new Set();
}

/**
 * The hash tag of a command's first key, or undefined if the command can have no receipt.
 * @type {(name: string, args: unknown[]) => string | undefined}
 */
function tagOf(name, args) {
  if (args.length === 0 || KEYLESS.test(name)) return undefined;
  let position = KEY_IS_SECOND.test(name) ? 1 : 0;
  if (SCRIPT.test(name) || name === "blmpop" || name === "bzmpop") position = 2;
  if (name.startsWith("xread")) position = args.findIndex((word) => String(word).toLowerCase() === "streams") + 1;
  const key = String(args[position]);
  return /^[^{]*\{([^}]+)\}/.exec(key)?.[1] ?? key;
}

/**
 * Whether it may use keys of any tag. A gateway takes some commands with keys of many, and a script may name none.
 * @type {(name: string, args: unknown[]) => boolean}
 */
function isWide(name, args) {
  return args.length > 1 && (MANY_KEYS.test(name) || (SCRIPT.test(name) && String(args[1]) === "0"));
}

/** One command or one transaction, with all its tries. */
class Call {
  /** @type {"needs try" | "needs new number" | "answered" | "given up"} */
  state = "needs try";
  mayHaveRun = false;
  /** @type {Error | undefined} */
  cause;
  /** The NOSCRIPT that the stand-in is sent for. @type {Error | undefined} */
  missingScript;
  /** What a node has said of a number that it would not take. */
  hint = 0;
  isAhead = false;
  /** @type {Series | undefined} */
  series;
  number = 0;
  ticket = "";

  /**
   * @param {string | undefined} tag
   * @param {string} name
   * @param {boolean} hasAnyTag
   * @param {Call[]} watches The WATCHes without which a transaction must not run.
   */
  constructor(tag, name, hasAnyTag = false, watches = []) {
    this.tag = tag;
    this.isByHash = name.startsWith("evalsha");
    this.mayBlock = BLOCKING.test(name);
    this.isRead = READS.has(name);
    this.isWide = hasAnyTag;
    this.isBarrier = tag === undefined && !PASSABLE.test(name);
    this.watches = watches;
  }

  get isPending() {
    return this.state === "needs try" || this.state === "needs new number";
  }

  /** The words that go before the command. */
  prefix() {
    if (this.tag === undefined) return [];
    return ["ONCE", [this.ticket, ...this.watches.map((watch) => watch.number.toString(16))].join(".")];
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
    if (number) {
      this.hint = Number.parseInt(number[2], 16);
      this.isAhead = number[1] === "ERR ticket ahead";
      this.state = this.mayHaveRun ? "given up" : "needs new number";
    } else if (text.startsWith("SUPERSEDED")) {
      // Another caller has given up on a later number. A try that had run would have left its receipt.
      this.hint = 0;
      this.isAhead = false;
      this.missingScript = undefined;
      this.#settle("needs new number");
    } else if (text.startsWith("UNCERTAIN")) {
      this.failed(error, true, true);
    } else if (PASSING_REFUSAL.test(text)) {
      this.#tryAgainIf(true);
    } else if (LACK_OF_ROOM.test(text)) {
      this.#tryAgainIf(this.mayHaveRun);
    } else if (LASTING_REFUSAL.test(text)) {
      this.state = "given up";
    } else if (text.startsWith("NOSCRIPT") && this.isByHash && this.mayHaveRun) {
      this.missingScript = error;
      // The stand-in could not find the receipt of a script that names no key.
      this.#tryAgainIf(!this.isWide);
    } else if (text.startsWith("NOTRUN") && this.missingScript) {
      this.cause = this.missingScript;
      this.#settle("given up");
    } else {
      this.#settle("answered");
    }
  }

  /** The error to report once the tries have ended, if there is one. */
  failure() {
    const cause = this.cause;
    if (this.state === "answered" || !cause) return cause;
    if (this.mayHaveRun) {
      const message = `UNCERTAIN the request may or may not have run (its last try got: ${cause.message})`;
      return new UncertainError(message, { cause });
    }
    // The colon keeps ioredis from sending a pipeline again.
    if (/^(MOVED|ASK|TRYAGAIN) /.test(cause.message) || this.state === "needs new number") {
      return new Error(`TRYAGAIN: nothing was changed (its last try got: ${cause.message})`, { cause });
    }
    return cause;
  }

  /** @param {Call["state"]} state */
  #settle(state) {
    this.state = state;
    this.mayHaveRun = false;
  }

  /** @param {boolean} isWorthIt */
  #tryAgainIf(isWorthIt) {
    this.state = isWorthIt && (this.tag !== undefined || !this.mayHaveRun) ? "needs try" : "given up";
  }
}

/**
 * Ends each call of a pipeline that would now run after a later call on the same keys.
 * @param {Call[]} calls
 */
function endOvertaken(calls) {
  const answeredTags = new Set();
  for (const call of calls.toReversed()) {
    if (call.state === "answered" && call.tag !== undefined) {
      answeredTags.add(call.tag);
    } else if (call.isPending && answeredTags.has(call.tag) && !call.mayHaveRun) {
      call.state = "given up";
      call.cause = new Error("TRYAGAIN: nothing was changed, and a later command of the pipeline has run");
    }
  }
}

/** Gives out the tickets of one client. The local clock stands in only while TIME fails. */
class Issuer {
  #series = new Series();
  // A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
  // takes that series again, which frees the last one's receipt.
  /** @type {Series[]} */
  #spares = [];
  #offset = 0;

  constructor() {
    this.setClock(Date.now() * 1000);
  }

  /** @param {number} micros */
  setClock(micros) {
    this.#offset = micros - performance.now() * 1000;
  }

  /** @param {Call} call */
  begin(call) {
    if (call.tag === undefined) return;
    const series = call.mayBlock ? (this.#spares.pop() ?? new Series()) : this.#series;
    series.last = Math.max(series.last + 1, this.#now());
    const [oldest] = series.waiting.add(series.last);
    call.series = series;
    call.number = series.last;
    call.ticket = [series.client, ...[call.number, oldest, series.fence].map((it) => it.toString(16))].join(".");
  }

  /** @param {Call} call */
  end(call) {
    if (!call.series) return;
    call.series.waiting.delete(call.number);
    if (call.mayBlock) this.#spares.push(call.series);
    // A try may still be on its way, and must not undo a later write.
    if (call.mayHaveRun) call.series.fence = Math.max(call.series.fence, call.number);
  }

  /** @param {Call} call */
  renumber(call) {
    this.end(call);
    if (call.isAhead && (call.mayBlock || call.series === this.#series)) {
      this.#series = new Series();
      this.#spares = [];
      this.setClock(call.hint);
    } else if (!call.isAhead && call.hint > this.#now()) {
      this.setClock(call.hint);
    }
    this.begin(call);
    call.state = "needs try";
  }

  #now() {
    return Math.ceil(this.#offset + performance.now() * 1000);
  }
}

module.exports = {
  Call,
  CONNECT_TIMEOUT_MS,
  endOvertaken,
  Issuer,
  isWide,
  PATIENCE_MS,
  STAND_IN,
  TRY_TIMEOUT_MS,
  tagOf,
  UncertainError,
};
