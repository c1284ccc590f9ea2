"""redis-py, asking every master. It tries again after an error, and never refreshes its map by hand."""

import sys
from collections.abc import Callable
from typing import cast

from redis.cluster import RedisCluster
from redis.exceptions import RedisError

host, port = sys.argv[1].rsplit(":", 1)
cluster = RedisCluster(host=host, port=int(port), socket_timeout=2)


def keys_with_a_stop(left: int) -> int:
    """Stops when `left` masters have yet to be asked, prints the next one, and goes on after a line of input."""
    last_asked, following = cluster.get_primaries()[-left - 1 :][:2]
    stops = [following.name]

    def stop(reply: object, **_: object) -> object:
        if stops:
            print(stops.pop(), flush=True)
            sys.stdin.readline()
        return reply

    last_asked.redis_connection.set_response_callback("KEYS", stop)
    return actions["keys"]()


def cluster_scan(stop_at: int | None = None) -> int:
    """Counts the keys. After `stop_at` keys it prints the next master, and goes on after a line of input."""
    cursor, count = b"0", 0
    while True:
        try:
            cursor, keys = cluster.execute_command("CLUSTERSCAN", cursor)
        except RedisError:
            continue
        count += len(keys)
        if cursor == b"0":
            return count
        if stop_at is not None and count >= stop_at:
            stop_at = None
            print(cluster.get_node_from_key(cursor).name, flush=True)
            sys.stdin.readline()


actions: dict[str, Callable[[], int]] = {
    "fill": lambda: sum(cluster.set(f"key{key}", "v") is True for key in range(1000)),
    "keys": lambda: len(cluster.keys(target_nodes=RedisCluster.PRIMARIES)),
    "keys up to the last two": lambda: keys_with_a_stop(2),
    "keys up to the last": lambda: keys_with_a_stop(1),
    "scan": lambda: len(set(cluster.scan_iter(count=1000))),
    "clusterscan": cluster_scan,
    "clusterscan up to the last keys": lambda: cluster_scan(900),
    "flush": lambda: all(cast(dict[str, bool], cluster.flushall()).values()),
}

for line in sys.stdin:
    try:
        print(actions[line.strip()](), flush=True)
    except RedisError as error:
        print("ERROR", repr(error), flush=True)
