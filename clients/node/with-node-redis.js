// node-redis 6 or later, set up to recover quickly. See docs/develop.md.

const readline = require("node:readline");
const { createClient, createCluster, TimeoutReadError } = require("redis");

const toCluster = () =>
  createCluster({
    rootNodes: process.argv.slice(2).map((address) => ({ url: `redis://${address}` })),
    topologyRefreshOnReconnectionAttemptStrategy: 100,
    commandOptions: { timeout: 2000, rejectInFlight: true },
    defaults: {
      disableOfflineQueue: true,
      pingInterval: 1000,
      socket: { connectTimeout: 1000, socketTimeout: 2000, reconnectStrategy: 100 },
    },
  });

const toGateway = () =>
  createClient({ url: `redis://${process.argv[3]}`, commandOptions: { timeout: 5000, rejectInFlight: true } });

function connect() {
  const client = process.argv[2] === "--gateway" ? toGateway() : toCluster();
  client.on("error", (error) => console.error(error.message));
  return client.connect();
}

async function main() {
  let cluster = await connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(" ");
    const reply = value ? cluster.set(key, value) : cluster.get(key);
    try {
      console.log(await reply);
    } catch (error) {
      // While commands keep being sent, nothing else makes it give up on a frozen node.
      if (error instanceof TimeoutReadError) {
        cluster.destroy();
        cluster = await connect();
      }
      console.log(`ERROR ${error instanceof Error ? error.message : error}`);
    }
  }
  cluster.destroy();
}

main();
