// ioredis, set up to recover quickly. See docs/develop.md.

const readline = require("node:readline");
const { Cluster } = require("ioredis");

// ioredis leaves the promise of its ASKING unhandled, so a connection that broke just then would end the process.
/** @type {(node: import("ioredis").Redis) => void} */
function handleAsking(node) {
  const asking = node.asking.bind(node);
  node.asking = () => asking().catch(() => /** @type {const} */ ("OK"));
}

const cluster = new Cluster(process.argv.slice(2), {
  slotsRefreshInterval: 1000,
  slotsRefreshTimeout: 500,
  commandTimeoutIncludesOfflineQueue: true,
  redisOptions: { connectTimeout: 1000, commandTimeout: 1000 },
});
cluster.on("+node", handleAsking);
cluster.on("error", (error) => console.error(error.message));

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(" ");
    const reply = value ? cluster.set(key, value) : cluster.get(key);
    console.log(await reply.catch((error) => `ERROR ${error.message}`));
  }
  cluster.disconnect();
}

main();
