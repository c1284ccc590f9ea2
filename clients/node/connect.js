// Settings with which ioredis recovers quickly, and sends no write twice, without tickets. See docs/develop.md.

const { Cluster, Redis } = require("ioredis");

/** @type {(addresses: string[]) => Cluster} */
exports.toCluster = (addresses) =>
  new Cluster(addresses, {
    // ioredis would dial the seeds by their addresses, which a certificate seldom has.
    dnsLookup: (name, callback) => callback(null, name),
    retryDelayOnFailover: 0,
    slotsRefreshInterval: 1000,
    slotsRefreshTimeout: 500,
    commandTimeoutIncludesOfflineQueue: true,
    redisOptions: { connectTimeout: 1000, commandTimeout: 1000 },
  });

/** @type {(address: string) => Redis} */
exports.toGateway = (address) => new Redis(address, { autoResendUnfulfilledCommands: false, commandTimeout: 5000 });
