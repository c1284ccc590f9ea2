// BullMQ's producers and workers, set up so that no job is lost when a node dies. See docs/develop.md.
//
// The first argument is a number of jobs. For each line, that many are added and worked off. The answer is OK
// once each has been done, or WRONG if one that was added is in no queue and was never done.

const readline = require("node:readline");
const { setTimeout: sleep } = require("node:timers/promises");
const { Queue, QueueEvents, Worker } = require("bullmq");
const { Cluster } = require("ioredis");

const [jobCount, ...addresses] = process.argv.slice(2);
/** All the keys of one queue share its hash tag. There are enough that most nodes have a queue. */
const NAMES = Array.from({ length: 8 }, (_, index) => `{rewards${index}}`);
const BATCH = 20;

/** @param {Error} error */
function report(error) {
  console.error(error.message);
}

// A blocked worker says nothing for seconds, so its connection may have no timeout on commands.
const connection = new Cluster(addresses, {
  slotsRefreshInterval: 1000,
  redisOptions: { connectTimeout: 1000, maxRetriesPerRequest: null },
}).on("error", report);

/** The ids of the jobs that have been added and not yet done. @type {Set<string>} */
const undone = new Set();
let events = 0;

const queues = NAMES.map((name) => {
  // A job whose delivery was lost with its node stays active until its lock ends, and is then given out again.
  const options = { connection, concurrency: 8, lockDuration: 4000, stalledInterval: 1000, maxStalledCount: 100 };
  new Worker(name, async (job) => undone.delete(`${job.id}`), options).on("error", report);
  new QueueEvents(name, { connection, lastEventId: "0" }).on("completed", () => events++).on("error", report);
  return new Queue(name, { connection }).on("error", report);
});

/**
 * Repeats a request until it succeeds.
 * @template T
 * @param {() => Promise<T>} request
 * @returns {Promise<T>}
 */
async function insist(request) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      console.error(`${error}`);
      await sleep(100);
    }
  }
}

/**
 * Returns the id of a job that was lost, if any was.
 * @param {Queue} queue
 * @param {string[]} ids
 */
async function workOff(queue, ids) {
  for (const id of ids) undone.add(id);
  for (let first = 0; first < ids.length; first += BATCH) {
    const additions = ids.slice(first, first + BATCH).map((jobId, index) => {
      // A job that has an id can be added again after an error, and is still there only once.
      const kind = [{}, {}, { delay: 20 }, { priority: 1 + index }][index % 4];
      return insist(() => queue.add("reward", { gold: index }, { jobId, removeOnComplete: 1000, ...kind }));
    });
    await Promise.all(additions);
  }
  for (const id of ids) {
    while (undone.has(id)) {
      const state = await insist(() => queue.getJobState(id));
      if (["unknown", "completed", "failed"].includes(state) && undone.has(id)) return id;
      await sleep(10);
    }
  }
  return undefined;
}

async function main() {
  let round = 0;
  for await (const _ of readline.createInterface({ input: process.stdin })) {
    round++;
    const eventsBefore = events;
    const length = Math.ceil(Number(jobCount) / queues.length);
    const idsOf = (/** @type {number} */ queue) => Array.from({ length }, (_, job) => `r${round}q${queue}j${job}`);
    const lost = (await Promise.all(queues.map((queue, index) => workOff(queue, idsOf(index))))).find(Boolean);
    if (lost) console.log(`WRONG job ${lost} is lost`);
    else console.log(events > eventsBefore ? "OK" : "ERROR no event has come");
  }
  process.exit(0);
}

main();
