"""redis-py, asking every master. It tries again after an error, and never refreshes its map by hand."""

import sys

from redis.cluster import RedisCluster
from redis.exceptions import RedisError

host, port = sys.argv[1].rsplit(":", 1)
cluster = RedisCluster(host=host, port=int(port), socket_timeout=2)
actions = {
    "fill": lambda: sum(cluster.set(f"key{key}", "v") for key in range(1000)),
    "keys": lambda: len(cluster.keys(target_nodes=RedisCluster.PRIMARIES)),
    "scan": lambda: len(set(cluster.scan_iter(count=1000))),
    "flush": lambda: all(cluster.flushall().values()),
}

for line in sys.stdin:
    try:
        print(actions[line.strip()](), flush=True)
    except RedisError as error:
        print("ERROR", repr(error), flush=True)
