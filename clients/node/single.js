// ioredis at its defaults, as for a single Redis. It runs each line as a command, or after "multi" as a transaction.

const readline = require("node:readline");
const { Redis } = require("ioredis");

const redis = new Redis(`redis://${process.argv[2]}`);
redis.on("error", (error) => console.error(error.message));

/** @type {() => Promise<void>} */
async function main() {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [name, ...words] = line.split(" ");
    const reply = name === "multi" ? redis.multi([words]).exec() : redis.call(name, words);
    console.log(await reply.then(String, (error) => `ERROR ${error.message}`));
  }
  redis.disconnect();
}

main();
