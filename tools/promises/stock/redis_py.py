"""Passes the check's orders to redis-py. ../library.go describes the orders and the arguments."""

import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import TypedDict

import connect
from redis.client import Pipeline, Redis
from redis.cluster import ClusterNode, ClusterPipeline, RedisCluster
from redis.exceptions import WatchError


class Order(TypedDict):
    worker: int
    how: str
    key: str
    commands: list[list[str]]


def connect_with(settings: str, *addresses: str) -> Redis | RedisCluster:
    if settings == "gateway":
        return connect.to_gateway(addresses[0])
    if settings == "guide":
        return connect.to_cluster(list(addresses))
    seeds = [ClusterNode(host, int(port)) for host, port in (address.rsplit(":", 1) for address in addresses)]
    return RedisCluster(startup_nodes=seeds, decode_responses=True)


cluster = connect_with(*sys.argv[1:])
watches: dict[int, Pipeline | ClusterPipeline] = {}
output_lock = threading.Lock()


def pipelined(order: Order, pipe: Pipeline | ClusterPipeline) -> list[object]:
    for words in order["commands"]:
        pipe.execute_command(*words)  # type: ignore[no-untyped-call]
    return pipe.execute(raise_on_error=False)


def carry_out(order: Order) -> list[object]:
    match order["how"]:
        case "command":
            return [cluster.execute_command(*words) for words in order["commands"]]  # type: ignore[no-untyped-call]
        case "watch":
            pipe = watches[order["worker"]] = cluster.pipeline(transaction=True)
            pipe.watch(order["key"])
            return [pipe.execute_command(*words) for words in order["commands"]]
        case "exec":
            with watches.pop(order["worker"]) as pipe:
                pipe.multi()
                return pipelined(order, pipe)
        case "unwatch":
            watches.pop(order["worker"]).reset()
            return []
        case how:
            with cluster.pipeline(transaction=how == "transaction") as pipe:
                return pipelined(order, pipe)


def result_of(reply: object) -> dict[str, str | None]:
    if isinstance(reply, Exception):
        return {"error": f"{type(reply).__name__}: {reply}"}
    return {"value": None if reply is None else str(reply)}


def answer(order: Order) -> None:
    fields: dict[str, object] = {"worker": order["worker"]}
    try:
        fields["results"] = [result_of(reply) for reply in carry_out(order)]
    except WatchError:
        fields["isConflict"] = True
    except Exception as error:
        fields.update(result_of(error))
    with output_lock:
        print(json.dumps(fields), flush=True)


with ThreadPoolExecutor(max_workers=256) as threads:
    for line in sys.stdin:
        threads.submit(answer, json.loads(line))
