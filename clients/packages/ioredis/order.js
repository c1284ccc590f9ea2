// Keeps a client's requests in their order, through any tries.
//
// Each tag has a queue. A request is sent right behind the one before it, on the same connection, or once that has
// ended. After a failed try, a queue sends nothing until all its tries are back, and then begins again from its head.
// A turn is what the application asks for with no `await` in between, such as a pipeline.

const { Line } = require("./line.js");

/** @typedef {import("./sender.js").Request} Request */
/** @typedef {InstanceType<typeof Line<Entry>>} Entries */
/** @typedef {import("./line.js").Place<Entry>} Place */

/**
 * What the order has its sender do.
 * @typedef {object} Actions
 * @property {(request: Request, behind: Request[]) => boolean} sendIfBehind
 *   Sends a try, unless it would not follow the tries of those requests on their connection.
 * @property {(request: Request) => void} finish
 */

/**
 * @typedef {object} Entry
 * @property {Request} request
 * @property {number} sequence
 * @property {Turn} turn
 * @property {Queue[]} queues
 * @property {Place[]} places Its place in each of those.
 * @property {Place} [inTurn]
 * @property {Place} [amongMessages]
 * @property {Place} [amongPops]
 * @property {Phase[]} phases The phases that wait for its end.
 * @property {Entry} [pop] The last entry before it in its turn that blocks, which none of its tries may pass.
 * @property {Entry[]} [followers] The entries that wait for its next try.
 * @property {number} obstacles How many things it waits for, besides its queues.
 * @property {"held" | "flying" | "ended"} state
 */

/** @type {new () => Entries} */
const LineOfEntries = Line;

class Queue extends LineOfEntries {
  flying = 0;
  isTroubled = false;
  round = 0;
  /** No write before this sequence may run any more. */
  passedUpTo = 0;

  /** @param {unknown} tag */
  constructor(tag) {
    super();
    this.tag = tag;
  }
}

/** Neighbouring requests that need not wait for each other. A phase opens once the one before it has ended. */
class Phase {
  unfinished = 0;
  /** Undefined once it is open. @type {Entry[] | undefined} */
  waiters;
  /** @type {Phase | undefined} */
  next;

  /** @param {string} kind */
  constructor(kind) {
    this.kind = kind;
  }

  get hasEnded() {
    return !this.waiters && this.unfinished === 0;
  }

  /**
   * Adds an entry to this phase, or to a new one after it, and returns that phase.
   * @type {(entry: Entry, kind: string) => Phase}
   */
  take(entry, kind) {
    if (kind !== this.kind) {
      const next = new Phase(kind);
      if (!this.hasEnded) this.next = Object.assign(next, { waiters: [] });
      return next.take(entry, kind);
    }
    // A call that blocks may be waiting for a later write.
    if (!entry.request.call.blocksForMs) this.unfinished++;
    this.waiters?.push(entry);
    entry.obstacles += Number(Boolean(this.waiters));
    return this;
  }
}

class Turn {
  phase = new Phase("");
  /** Its requests that have not ended. @type {Entries} */
  entries = new Line();
  /** Its last request that blocks. @type {Entry | undefined} */
  lastPop;
  /** A flush of this turn may yet arrive, and would delete its later writes. */
  isCutShort = false;
}

class Order {
  #actions;
  #isOneServer;
  #unfinished = 0;
  /** @type {Map<unknown, Queue>} */
  #queues = new Map();
  /** @type {Turn | undefined} */
  #turn;
  /** A flush is a barrier to every turn. Any other barrier holds up only its own. */
  #flushPhase = new Phase("");
  /** @type {Entries} */
  #unsentMessages = new Line();
  /** Every turn's requests that block. @type {Entries} */
  #pops = new Line();
  /** A stand-in for one of these would wait behind any pop that was sent before it. @type {Set<Entry>} */
  #overdue = new Set();
  /** The pops that wait for that. @type {Entry[]} */
  #heldPops = [];
  #sequence = 0;
  /** The entries to look at, which are kept here so that a long chain needs no deep stack. @type {Entry[]} */
  #offered = [];

  /**
   * @param {Actions} actions
   * @param {boolean} isOneServer Only then do two scripts of different tags have an order, which their messages show.
   */
  constructor(actions, isOneServer) {
    this.#isOneServer = isOneServer;
    this.#actions = actions;
  }

  get isIdle() {
    return this.#unfinished === 0;
  }

  /**
   * Takes a request of the application, which waits for so many calls of `release`.
   * @type {(request: Request, obstacles: number) => void}
   */
  add(request, obstacles) {
    if (!this.#turn) queueMicrotask(() => this.#endTurn());
    this.#turn ??= new Turn();
    const { call } = request;
    const tags = call.isBarrier && !call.hasTicket ? [this.#turn] : call.tags;
    const entry = this.#enter(request, this.#turn, call.hasTicket || call.isBarrier ? tags : []);
    entry.obstacles = obstacles;
    this.#turn.phase = this.#turn.phase.take(entry, call.phase);
    this.#flushPhase = this.#flushPhase.take(entry, call.isFlush ? "flush" : "");
    if (!call.blocksForMs) entry.phases = [this.#turn.phase, this.#flushPhase];
    entry.inTurn = this.#turn.entries.add(entry);
    entry.pop = this.#turn.lastPop;
    if (call.blocksForMs) {
      this.#turn.lastPop = entry;
      entry.amongPops = this.#pops.add(entry);
    }
    if (call.name.endsWith("publish")) entry.amongMessages = this.#unsentMessages.add(entry);
    this.#offer(entry);
  }

  /**
   * Takes a request of the package's own, which waits for no other.
   * @param {Request} request
   */
  addAside(request) {
    this.#offer(this.#enter(request, new Turn(), []));
  }

  /** @param {Request} request */
  hold(request) {
    if (request.entry) request.entry.obstacles++;
  }

  /** @param {Request} request */
  release(request) {
    if (request.entry) this.#release(request.entry);
  }

  /**
   * Hears that a try has ended, and has told its call.
   * @param {Request} request
   */
  tried(request) {
    const entry = /** @type {Entry} */ (request.entry);
    entry.state = "held";
    if (request.call.isOverdue) this.#overdue.add(entry);
    for (const [index, queue] of entry.queues.entries()) {
      queue.flying--;
      queue.isTroubled ||= request.call.isPending;
      if (request.call.state !== "answered") continue;
      // A read of a later turn may be another caller's, and is concurrent with the write before it.
      const mustFollow = !request.call.isRead || entry.places[index].before?.item.turn === entry.turn;
      if (mustFollow) queue.passedUpTo = Math.max(queue.passedUpTo, entry.sequence);
      if (!queue.isTroubled) queue.round = 0;
    }
    if (!request.call.isPending) this.#end(entry);
    for (const queue of entry.queues) if (queue.isTroubled && queue.flying === 0) this.#recover(queue);
    if (!request.call.isOverdue) this.#leaveOverdue(entry);
  }

  #endTurn() {
    this.#turn = undefined;
  }

  /** @type {(request: Request, turn: Turn, tags: unknown[]) => Entry} */
  #enter(request, turn, tags) {
    // A request with no tag has a queue to itself, which paces its tries.
    const queues = (tags.length ? tags : [request]).map((tag) => this.#queues.get(tag) ?? new Queue(tag));
    /** @type {Entry} */
    const entry = {
      request,
      sequence: ++this.#sequence,
      turn,
      queues,
      places: [],
      inTurn: undefined,
      amongMessages: undefined,
      amongPops: undefined,
      phases: [],
      pop: undefined,
      followers: undefined,
      obstacles: 0,
      state: "held",
    };
    for (const queue of queues) this.#queues.set(queue.tag, queue);
    entry.places = queues.map((queue) => queue.add(entry));
    request.entry = entry;
    this.#unfinished++;
    return entry;
  }

  /** @param {Entry} entry */
  #release(entry) {
    entry.obstacles--;
    this.#offer(entry);
  }

  /** @param {Entry | undefined} entry */
  #offer(entry) {
    if (entry?.state !== "held" || this.#offered.push(entry) > 1) return;
    // This also visits the entries that are offered meanwhile.
    for (const offered of this.#offered) this.#sendIfDue(offered);
    this.#offered = [];
  }

  /** @param {Entry} entry */
  #sendIfDue(entry) {
    const { call } = entry.request;
    if (entry.state !== "held" || entry.obstacles > 0) return;
    if (entry.turn.isCutShort && call.isPending) call.giveUp("since an earlier command has failed");
    if (!call.isPending) return this.#end(entry);
    if (call.blocksForMs && this.#overdue.size > 0) return waitAmong(this.#heldPops, entry);
    const passed = this.#mustNotPass(entry) ?? this.#popToAwait(entry);
    if (passed) {
      passed.followers ??= [];
      return waitAmong(passed.followers, entry);
    }
    if (entry.amongMessages?.before) return;
    const behind = [];
    for (const [index, queue] of entry.queues.entries()) {
      const earlier = entry.places[index].before?.item;
      if (queue.isTroubled || (earlier && (earlier.state !== "flying" || mustAwait(entry, earlier)))) return;
      if (earlier) behind.push(earlier.request);
    }
    if (!this.#send(entry, behind)) return;
    for (const place of entry.places) this.#offer(place.after?.item);
    this.#leaveUnsent(entry);
  }

  /**
   * An earlier entry of its turn, of any tag, that has no try on its way and that this one must follow.
   * @param {Entry} entry
   */
  #mustNotPass(entry) {
    if (entry.pop && isUnsent(entry.pop)) return entry.pop;
    if (!this.#followsAll(entry)) return undefined;
    for (let earlier = entry.inTurn?.before; earlier; earlier = earlier.before) {
      if (isUnsent(earlier.item)) return earlier.item;
      // That one has been sent behind all the others.
      if (this.#followsAll(earlier.item)) break;
    }
    return undefined;
  }

  /**
   * A write that cannot be settled must not grow old behind a pop. At a gateway it would wait for that anyway.
   * @param {Entry} entry
   */
  #popToAwait({ request: { call }, sequence }) {
    const pop = this.#pops.first?.item;
    const mustBeFresh = this.#isOneServer && call.hasTicket && !call.ticket && !call.isRead && !call.maySettle;
    return mustBeFresh && pop && pop.sequence < sequence ? pop : undefined;
  }

  /**
   * Such a call passes no earlier one of any tag, since it may publish news of that call, or wait for its effects.
   * @param {Entry} entry
   */
  #followsAll({ request: { call } }) {
    return !call.hasTicket || call.blocksForMs > 0 || (call.mayPublish && this.#isOneServer);
  }

  /** @param {Entry} entry */
  #leaveOverdue(entry) {
    if (!this.#overdue.delete(entry) || this.#overdue.size > 0) return;
    for (const pop of this.#heldPops.splice(0)) this.#release(pop);
  }

  /** @type {(entry: Entry, behind: Request[]) => boolean} */
  #send(entry, behind) {
    if (!this.#actions.sendIfBehind(entry.request, behind)) return false;
    entry.state = "flying";
    for (const queue of entry.queues) queue.flying++;
    return true;
  }

  /** @param {Entry} entry */
  #leaveUnsent(entry) {
    if (entry.followers) for (const follower of entry.followers.splice(0)) this.#release(follower);
    const wasFirst = this.#unsentMessages.first?.item === entry;
    this.#unsentMessages.delete(entry.amongMessages);
    if (wasFirst) this.#offer(this.#unsentMessages.first?.item);
  }

  /** @param {Entry} entry */
  #end(entry) {
    const { call } = entry.request;
    entry.state = "ended";
    entry.turn.isCutShort ||= call.isFlush && call.mayHaveRun;
    entry.request.entry = undefined;
    this.#unfinished--;
    entry.turn.entries.delete(entry.inTurn);
    this.#pops.delete(entry.amongPops);
    const followers = entry.places.map((place) => place.after?.item);
    for (const [index, queue] of entry.queues.entries()) {
      queue.delete(entry.places[index]);
      if (!queue.first) this.#queues.delete(queue.tag);
    }
    this.#actions.finish(entry.request);
    for (const follower of followers) this.#offer(follower);
    this.#leaveUnsent(entry);
    this.#leaveOverdue(entry);
    for (let phase of entry.phases) {
      for (phase.unfinished--; phase.hasEnded && phase.next?.waiters; phase = phase.next) {
        const { waiters } = phase.next;
        phase.next.waiters = undefined;
        for (const waiter of waiters) this.#release(waiter);
      }
    }
  }

  /**
   * Ends the calls that may not be tried again, and tries the others after a pause.
   * @param {Queue} queue
   */
  #recover(queue) {
    const entries = queue.items();
    const cause = entries[0]?.request.call.cause;
    let deadline = 0;
    for (const entry of entries) {
      const { call } = entry.request;
      // A call has as much time as those that it is held behind, which may have waited in good order.
      if (Number.isFinite(call.deadline)) deadline = call.deadline = Math.max(deadline, call.deadline);
      if (!call.isRead && !call.mayHaveRun && entry.sequence < queue.passedUpTo) {
        call.giveUp("and a later command has run");
      }
      if (!call.isPending || !call.isPatient()) {
        call.cause ??= cause;
        this.#end(entry);
      }
    }
    const pauseMs = queue.round && ((1 + Math.random()) / 2) * (5 << Math.min(queue.round, 6));
    queue.round++;
    if (queue.first) setTimeout(() => this.#resume(queue), pauseMs);
  }

  /** @param {Queue} queue */
  #resume(queue) {
    const entries = queue.items();
    const doubted = entries.filter((entry) => entry.request.call.needsSettling);
    if (doubted.length === 0 || !isUnclear(queue, entries, doubted)) {
      queue.isTroubled = false;
      return this.#offer(queue.first?.item);
    }
    // The last write is settled first, so that no late try can run behind a write that was shut out.
    for (const entry of doubted.reverse()) {
      entry.request.call.isSettling = true;
      this.#send(entry, []);
    }
  }
}

/** @type {(waiters: Entry[], entry: Entry) => void} */
function waitAmong(waiters, entry) {
  waiters.push(entry);
  entry.obstacles++;
}

/**
 * Whether it has yet to be sent, or sent again. A stand-in does not count.
 * @param {Entry} entry
 */
function isUnsent({ state, request }) {
  return state === "held" || (state === "flying" && request.call.isSettling);
}

/**
 * Whether an entry must wait for the end of the one before it, and cannot just be sent behind it.
 * @type {(entry: Entry, earlier: Entry) => boolean}
 */
function mustAwait({ request: { call }, turn }, earlier) {
  const before = earlier.request.call;
  // If the earlier write were refused, this could be waiting for it, and its queue for this.
  if (call.blocksForMs && !before.blocksForMs) return true;
  if (call.isRead) return false;
  // A read has no receipt, so its repeat would see this write. A divided write cannot be settled.
  return before.isRead ? turn === earlier.turn : before.isDivided || call.isDivided;
}

/**
 * Whether lost replies leave it open if a write would run behind a later one.
 * @type {(queue: Queue, entries: Entry[], doubted: Entry[]) => boolean}
 */
function isUnclear(queue, entries, doubted) {
  const firstWrite = entries.find((entry) => !entry.request.call.isRead) ?? doubted[0];
  const isFollowed = firstWrite.sequence < Math.max(queue.passedUpTo, doubted[doubted.length - 1].sequence);
  return isFollowed || doubted.some((entry) => entry.request.call.isSettling);
}

module.exports = { Order };
