"""Reads through redis-py's own cache. Answers a line `cached:KEY` with the value, and says where that came from."""

import sys
from unittest import mock

import redis
from redis.cache import CacheConfig
from redis.cluster import ClusterNode

seeds = [ClusterNode(host, int(port)) for host, port in (address.rsplit(":", 1) for address in sys.argv[1:])]
client = redis.RedisCluster(
    startup_nodes=seeds, protocol=3, cache_config=CacheConfig(), socket_timeout=1, decode_responses=True
)

for line in sys.stdin:
    # The library does not count its hits, but a hit sends nothing.
    send = redis.Connection.send_packed_command
    with mock.patch.object(redis.Connection, "send_packed_command", autospec=True, side_effect=send) as sent:
        try:
            value = client.get(line.strip().removeprefix("cached:"))
            print(value if sent.called else f"{value!s} from the cache", flush=True)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            print("ERROR", repr(error), flush=True)
