"""redis-py's part of the test of planned operations: see planned_operations.rs."""

import os
import sys
import threading
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from redis.backoff import ConstantBackoff
from redis.cluster import NodeCommands, RedisCluster
from redis.exceptions import WatchError
from redis.retry import Retry

WORKERS = 3
KEYS = 30
KEY_PREFIX = os.environ.get("KEY_PREFIX", "")
WORKS = os.environ.get("WORKS") or "command,script,pipeline,transaction,watch"

# Raises a counter, and returns the values that it went through.
Work = Callable[[Any, str], list[int]]


def command(cluster: Any, key: str) -> list[int]:
    return [cluster.incr(key)]


def script(cluster: Any, key: str) -> list[int]:
    return [cluster.eval("return redis.call('INCR', KEYS[1])", 1, key)]


def pipeline(cluster: Any, key: str) -> list[int]:
    """redis-py routes each command by itself, so another thread's refresh can split one key's among two nodes."""
    routing.batches = []
    values = list(cluster.pipeline().incr(key).incr(key).incr(key).execute())
    is_split = len({id(batch) for batch in routing.batches[: len(values)]}) > 1
    return sorted(values) if is_split else values


def trace_routing() -> None:
    """Notes in `routing.batches` which node's batch each pipelined command of this thread is put in."""
    append = NodeCommands.append

    def traced(batch: Any, command: Any) -> None:
        routing.batches.append(batch)
        append(batch, command)  # type: ignore[no-untyped-call]

    setattr(NodeCommands, "append", traced)  # noqa: B010


def transaction(cluster: Any, key: str) -> list[int]:
    return list(cluster.pipeline(transaction=True).incr(key).incr(key).execute())


def watch(cluster: Any, key: str) -> list[int]:
    """A rival breaks the first try, which must therefore fail."""
    values: list[int] = []
    while True:
        with cluster.pipeline(transaction=True) as watcher:
            try:
                watcher.watch(key)
                value = int(watcher.get(key) or 0) + 1
                values = values or [cluster.incr(key)]
                watcher.multi()
                watcher.set(key, value).execute()
                return [*values, value]
            except WatchError:
                continue


def read(cluster: Any, _key: str) -> list[int]:
    """Raises no counter, and reads a key that the test has set."""
    routing.batches = []
    values = [cluster.get(KEY_PREFIX), *cluster.pipeline().get(KEY_PREFIX).get(KEY_PREFIX).execute()]
    if values != [b"fixed"] * 3:
        raise ValueError(f"wrong reads: {values}")
    return []


def run(cluster: Any, work: Work, worker: int) -> None:
    for key in (f"{KEY_PREFIX}redis-py:{work.__name__}:{worker}:{number}" for number in range(KEYS)):
        values = work(cluster, key)
        for value in values:
            counters[key] += 1
            if value != counters[key]:
                raise ValueError(f"{key} is {value} among {values}, not {counters[key]}")


def connect() -> RedisCluster:
    host, port = sys.argv[1].rsplit(":", 1)
    retry = Retry(ConstantBackoff(0.1), 10)
    return RedisCluster(host, int(port), retry=retry, require_full_coverage=False)


routing = threading.local()
trace_routing()
counters: Counter[str] = Counter()
known = (command, script, pipeline, transaction, watch, read)
clusters = {work: connect() for work in known if work.__name__ in WORKS}
with ThreadPoolExecutor(WORKERS * len(clusters)) as pool:
    for _ in sys.stdin:
        runs = [
            pool.submit(run, cluster, work, worker) for work, cluster in clusters.items() for worker in range(WORKERS)
        ]
        errors = [it.exception() for it in runs if it.exception()]
        print(f"ERROR {errors!r}" if errors else "OK", flush=True)
