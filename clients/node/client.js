// ioredis, with the settings of connect.js.

const readline = require("node:readline");
const { toCluster, toGateway } = require("./connect.js");

// ioredis leaves the promise of its ASKING unhandled, so a connection that broke just then would end the process.
/** @type {(node: import("ioredis").Redis) => void} */
function handleAsking(node) {
  const asking = node.asking.bind(node);
  node.asking = () => asking().catch(() => /** @type {const} */ ("OK"));
}

const words = process.argv.slice(2);
const refreshSeconds = Number(process.env.REFRESH_SECONDS ?? 1);
const client =
  words[0] === "--gateway" ? toGateway(words[1]) : toCluster(words, refreshSeconds).on("+node", handleAsking);
client.on("error", (error) => console.error(error.message));

async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [key, value] = line.split(" ");
    const reply = value ? client.set(key, value) : client.get(key);
    console.log(await reply.catch((error) => `ERROR ${error.message}`));
  }
  client.disconnect();
}

main();
