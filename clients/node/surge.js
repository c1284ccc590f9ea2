// ioredis's part of the test of a surge: see surges.rs.

const readline = require("node:readline");
const { Cluster } = require("ioredis");

const [address, script, key] = process.argv.slice(2);
const cluster = new Cluster([address], { redisOptions: { commandTimeout: 1000 } });

readline.createInterface({ input: process.stdin }).on("line", (id) => {
  cluster.eval(script, 1, key).then(
    () => console.log(`${id} OK`),
    (error) => console.log(`${id} ${error.message}`),
  );
});
