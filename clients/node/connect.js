// Settings with which ioredis recovers quickly, and sends no write twice, without tickets. See docs/develop.md.

const { Cluster, Redis, ReplyError } = require("ioredis");

/** ioredis refreshes its map after a redirection or a close. A silent node gives it neither. */
class RefreshingCluster extends Cluster {
  /** @type {Cluster["sendCommand"]} */
  sendCommand(command, ...rest) {
    command.promise.catch((error) => {
      if (!(error instanceof ReplyError) && this.status === "ready") this.refreshSlotsCache();
    });
    return super.sendCommand(command, ...rest);
  }
}

/** @type {(addresses: string[], refreshSeconds?: number) => Cluster} */
exports.toCluster = (addresses, refreshSeconds = 1) =>
  new RefreshingCluster(addresses, {
    retryDelayOnFailover: 0,
    slotsRefreshInterval: 1000 * refreshSeconds,
    slotsRefreshTimeout: 500,
    commandTimeoutIncludesOfflineQueue: true,
    redisOptions: { connectTimeout: 1000, commandTimeout: 1000 },
  });

/** @type {(address: string) => Redis} */
exports.toGateway = (address) => new Redis(address, { autoResendUnfulfilledCommands: false, commandTimeout: 5000 });
