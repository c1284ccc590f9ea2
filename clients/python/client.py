"""redis-py, set up to recover quickly. See docs/develop.md."""

import sys

from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.retry import Retry

seeds = [address.rsplit(":", 1) for address in sys.argv[1:]]
cluster = RedisCluster(
    startup_nodes=[ClusterNode(host, int(port)) for host, port in seeds],
    socket_timeout=1,
    socket_connect_timeout=1,
    retry=Retry(ConstantBackoff(0.1), 10),
    require_full_coverage=False,
    decode_responses=True,
)

for line in sys.stdin:
    key, *value = line.split()
    try:
        print("OK" if value and cluster.set(key, *value) else cluster.get(key), flush=True)
    except Exception as error:
        print("ERROR", repr(error), flush=True)
