"""redis-py's part of the test of a surge: see surges.rs."""

import sys
from concurrent.futures import ThreadPoolExecutor

from redis import RedisError
from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

address, script, key = sys.argv[1:]
cluster = RedisCluster.from_url(
    f"redis://{address}",
    max_connections=20,
    socket_timeout=1,
    retry=Retry(NoBackoff(), 0),
)


def run(request: str) -> None:
    try:
        cluster.eval(script, 1, key)
        outcome = "OK"
    except RedisError as error:
        outcome = str(error)
    sys.stdout.write(f"{request} {outcome}\n")
    sys.stdout.flush()


with ThreadPoolExecutor(1000) as threads:
    for line in sys.stdin:
        threads.submit(run, line.strip())
