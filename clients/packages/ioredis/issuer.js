// Numbers a client's calls, and remembers those that it has given up. It does no I/O. See docs/tickets.md.

const { randomBytes } = require("node:crypto");
const { Line } = require("./line.js");
const { Call } = require("./tickets.js");

/** @typedef {InstanceType<typeof Call>} AnyCall */

// How many tags' given-up writes are remembered, and how many of each tag.
const MOST_LEFT_TAGS = 10_000;
const MOST_LEFT_OF_TAG = 1000;

/**
 * Node.js is slow to write a number of over 31 bits in hexadecimal.
 * @param {number} number
 */
function hexOf(number) {
  const high = Math.floor(number / 2 ** 28);
  return high ? high.toString(16) + (number % 2 ** 28).toString(16).padStart(7, "0") : number.toString(16);
}

/** The rising numbers of one id. A client begins a new series if its numbers must go back. */
class Series {
  client = randomBytes(8).toString("hex");
  last = 0;
  givenUp = 0;
  /** The numbers of the calls that have not ended. @type {InstanceType<typeof Line<number>>} */
  waiting = new Line();
  /** Those of them that a gateway may divide. @type {InstanceType<typeof Line<number>>} */
  divided = new Line();

  /** It stays under each divided write, of which it could shut out one share after another has run. */
  get fence() {
    return Math.min(this.givenUp, (this.divided.first?.item ?? Number.POSITIVE_INFINITY) - 1);
  }
}

/** Gives out the tickets of one client. The local clock stands in only while TIME fails. */
class Issuer {
  #series = new Series();
  // A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
  // takes that series again, which frees the last one's receipt.
  /** @type {Series[]} */
  #spares = [];
  /** The writes that were given up, and may yet take effect, by their tags. @type {Map<string, AnyCall[]>} */
  #left = new Map();
  #offset = 0;

  constructor() {
    this.setClock(Date.now() * 1000);
  }

  /** @param {number} micros */
  setClock(micros) {
    this.#offset = micros - performance.now() * 1000;
  }

  /**
   * The calls that must end first, to shut out each given-up write that this call's own fence would miss.
   * @param {AnyCall} call
   */
  standInsBefore(call) {
    if (this.#left.size === 0 || call.isRead || call.left) return [];
    // A script that names no key may write any.
    const tags = call.hasTicket && call.tags.length === 0 ? this.#left.keys() : call.tags;
    return [...tags].flatMap((tag) =>
      (this.#left.get(tag) ?? [])
        .filter((left) => call.blocksForMs || left.series !== this.#series || left.number > this.#series.fence)
        .map((left) => Object.assign(new Call("eval", left.standInArgs(tag)), { left, ticket: left.ticket })),
    );
  }

  /**
   * Gives a call the ticket for its next try, which is the one that it has unless a node has refused the number.
   * @param {AnyCall} call
   */
  prepare(call) {
    if (call.state === "needs new number") this.#retire(call);
    else if (!call.hasTicket || call.ticket) return;
    const series = call.blocksForMs ? (this.#spares.pop() ?? new Series()) : this.#series;
    series.last = Math.max(series.last + 1, this.#now());
    call.amongWaiting = series.waiting.add(series.last);
    call.amongDivided = call.isDivided ? series.divided.add(series.last) : undefined;
    call.series = series;
    call.number = series.last;
    call.fence = series.fence;
    const oldest = series.waiting.first?.item ?? call.number;
    call.ticket = [series.client, hexOf(call.number), hexOf(oldest), hexOf(call.fence)].join(".");
  }

  /** @param {AnyCall} call */
  end(call) {
    if (this.#left.size > 0 && call.state === "answered" && !call.isRead) this.#forgetShutOut(call);
    const series = call.series;
    if (!series) return;
    series.waiting.delete(call.amongWaiting);
    series.divided.delete(call.amongDivided);
    if (call.blocksForMs) this.#spares.push(series);
    if (!call.mayHaveRun || call.isRead) return;
    // A try may still be on its way, or waiting at a node, and must not undo a later write.
    series.givenUp = Math.max(series.givenUp, call.number);
    for (const tag of call.tags) this.#left.set(tag, [...(this.#left.get(tag) ?? []), call].slice(-MOST_LEFT_OF_TAG));
    if (this.#left.size > MOST_LEFT_TAGS) this.#left = new Map([...this.#left].slice(-MOST_LEFT_TAGS / 2));
  }

  /** @param {AnyCall} answered */
  #forgetShutOut(answered) {
    for (const tag of answered.tags) {
      const isShutOut = (/** @type {AnyCall} */ left) =>
        left === answered.left || (left.series === answered.series && left.number <= answered.fence);
      const rest = this.#left.get(tag)?.filter((left) => !isShutOut(left));
      if (rest?.length) this.#left.set(tag, rest);
      else this.#left.delete(tag);
    }
  }

  /** @param {AnyCall} call */
  #retire(call) {
    this.end(call);
    if (call.isAhead && (call.blocksForMs || call.series === this.#series)) {
      this.#series = new Series();
      this.#spares = [];
      this.setClock(call.hint);
    } else if (!call.isAhead && call.hint > this.#now()) {
      this.setClock(call.hint);
    }
    call.state = "needs try";
  }

  #now() {
    return Math.ceil(this.#offset + performance.now() * 1000);
  }
}

module.exports = { Issuer, Series };
