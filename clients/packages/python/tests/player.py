"""The application of crates/stripewell/tests/real/exactly_once, whose player.rs has the protocol.

player.py redis-py|asyncio nodes|gateway|plain ADDRESS...
"""

import asyncio
import os
import sys
import threading
from typing import Any

import redis
import redis.asyncio
import stripewell
import stripewell.asyncio
from stripewell._servers import finish, outcome

PURCHASE = "redis.call('DECRBY', KEYS[2], 60) return redis.call('INCR', KEYS[1])"

library, mode, *addresses = sys.argv[1:]
package: Any = stripewell.asyncio if library == "asyncio" else stripewell
stock: Any = redis.asyncio if library == "asyncio" else redis
if mode == "nodes":
    seeds = [address.split(":") for address in addresses]
    client = package.RedisCluster(startup_nodes=[stock.cluster.ClusterNode(host, int(port)) for host, port in seeds])
else:
    client = (package if mode == "gateway" else stock).Redis.from_url(f"redis://{addresses[0]}")
purchase = client.register_script(PURCHASE)


async def play(move: str, own: str, shared: str) -> list[int]:
    match move:
        case "count":
            return [await outcome(client.incr(own))]
        case "buy":
            return [await outcome(purchase([own, f"{own}:gold"]))]
        case "pop":
            return [int((await outcome(client.blpop([own], 0)))[1])]
        case "delete":
            return [await outcome(client.delete(own, shared))]
        case "pipeline" | "multi":
            return list(await outcome(client.pipeline(transaction=move == "multi").incr(own).incr(own).execute()))
        case "run":
            pipeline = client.pipeline(transaction=False)
            for _ in range(8):
                pipeline.incr(own)
            return list(await outcome(pipeline.execute()))
        case "keyless":
            return [await outcome(client.eval("return redis.call('INCR', ARGV[1])", 0, own))]
        case "drain":
            pipeline = client.pipeline(transaction=False).llen(own).lmpop(1, own, direction="LEFT")
            return [(await outcome(pipeline.execute()))[0]]
        case "peek":
            seen, count = await outcome(client.pipeline(transaction=False).get(own).incr(own).execute())
            return [int(seen or 0), count]
        case "fork":
            if os.fork() == 0:
                client.incr(own)
                os._exit(0)
            os.wait()
            return [client.incr(own)]
    pipeline = client.pipeline(transaction=True)
    try:
        await outcome(pipeline.watch(shared))
        seen = int(await outcome(pipeline.get(shared)) or 0)
        pipeline.multi()
        replies = await outcome(pipeline.set(shared, seen + 1).incr(own).execute())
        return [replies[1], seen + 1]
    finally:
        await outcome(pipeline.reset())


async def answer(line: str) -> None:
    caller, *move = line.split()
    try:
        reply = "ok " + " ".join(map(str, await play(*move)))
    except redis.WatchError:
        reply = "conflict"
    except stripewell.UncertainError as error:
        reply = f"uncertain {error}"
    except Exception as error:
        reply = f"error {getattr(error, 'status_code', None) or type(error).__name__} {error}"
    os.write(1, f"{caller} {reply}\n".encode())


async def serve() -> None:
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer(line))


if library == "asyncio":
    asyncio.run(serve())
else:
    for line in sys.stdin:
        threading.Thread(target=finish, args=[answer(line)]).start()
