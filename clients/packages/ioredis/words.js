// Tells what a command's words mean. A name is in lower case, and is not among the arguments.

const { isUtf8 } = require("node:buffer");

// These have no key, and so no receipt. Neither has a command with no argument.
const KEYLESS = new RegExp(
  "^(acl|auth|client|cluster|clusterscan|command|config|debug|echo|flushall|flushdb|function|hello|info|keys|latency" +
    "|memory|once|ping|s?publish|pubsub|scan|script|select|slowlog|stripewell|wait|.*subscribe)$",
);
// Of those, these neither change nor show any key, so a later command may pass them.
const PASSABLE = /^(s?publish|ping|echo|time)$/;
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

/** @typedef {import("ioredis").Command["args"][number]} Word */

/** @type {(name: string, args: Word[]) => boolean} */
function isKeyless(name, args) {
  return args.length === 0 || KEYLESS.test(name);
}

/**
 * The first key of a command that is not keyless, or all its keys if a gateway may divide it.
 * @type {(name: string, args: Word[]) => Word[]}
 */
function keysOf(name, args) {
  if (MANY_KEYS.test(name)) return name === "mset" ? args.filter((_, position) => position % 2 === 0) : [...args];
  if (SCRIPT.test(name) || name === "blmpop" || name === "bzmpop")
    return String(args[1]) === "0" ? [] : args.slice(2, 3);
  const position = name.startsWith("xread") ? streamsIn(name, args) + 1 : Number(KEY_IS_SECOND.test(name));
  return args.slice(position, position + 1);
}

/** @type {(name: string, args: Word[]) => number} */
function streamsIn(name, args) {
  const start = name === "xreadgroup" ? 3 : 0;
  return args.findIndex((word, position) => position >= start && String(word).toLowerCase() === "streams");
}

/** @param {Word} key */
function tagOf(key) {
  // Different bytes must give different texts, or keys of two slots could pass for keys of one.
  const text = Buffer.isBuffer(key) && !isUtf8(key) ? key.toString("latin1") : String(key);
  if (!text.includes("{")) return text;
  return /^[^{]*\{([^}]+)\}/.exec(text)?.[1] ?? text;
}

/**
 * For how many milliseconds the server may hold a command back.
 * @type {(name: string, args: Word[]) => number}
 */
function blockingTimeOf(name, args) {
  let timeout = Number.NaN;
  if (/^(bl(pop|move)|brpop(lpush)?|bzpop(min|max))$/.test(name)) timeout = Number(args.at(-1)) * 1000;
  if (name === "blmpop" || name === "bzmpop") timeout = Number(args[0]) * 1000;
  if (name.startsWith("xread")) {
    const option = args.slice(0, streamsIn(name, args)).findIndex((word) => String(word).toLowerCase() === "block");
    if (option >= 0) timeout = Number(args[option + 1]);
  }
  // The server refuses any other timeout at once.
  return timeout >= 0 ? timeout || Number.POSITIVE_INFINITY : 0;
}

/**
 * The user that a command logs in as, if it is a login.
 * @type {(name: string, args: Word[]) => string | undefined}
 */
function userOf(name, args) {
  if (name === "auth") return args.length === 2 ? String(args[0]) : "default";
  const option = name === "hello" ? args.findIndex((word) => String(word).toLowerCase() === "auth") : -1;
  return option < 0 ? undefined : String(args[option + 1]);
}

module.exports = { blockingTimeOf, isKeyless, keysOf, PASSABLE, READS, SCRIPT, tagOf, userOf };
