"""The application of crates/stripewell/tests/real/exactly_once, and of clients/packages/tests.

The protocol is in player.rs and table.py there.

player.py redis-py|asyncio nodes|gateway|plain ADDRESS...
"""

import asyncio
import ctypes
import os
import sys
import threading
import time
from typing import Any

import redis
import redis.asyncio
import stripewell
import stripewell.asyncio
from stripewell._servers import finish, outcome

PURCHASE = "redis.call('DECRBY', KEYS[2], 60) return redis.call('INCR', KEYS[1])"
OUTPUT = threading.Lock()


class Vault(redis.CredentialProvider):
    user = "blue"

    def get_credentials(self) -> tuple[str, str]:
        return (self.user, "secret")

    async def get_credentials_async(self) -> tuple[str, str]:
        return self.get_credentials()


library, mode, *addresses = sys.argv[1:]
package: Any = stripewell.asyncio if library == "asyncio" else stripewell
stock: Any = redis.asyncio if library == "asyncio" else redis
options: dict[str, Any] = {}
if "LOGIN" in os.environ:
    options["credential_provider"] = Vault()
if "POOL_SIZE" in os.environ:
    options["max_connections"] = int(os.environ["POOL_SIZE"])
if "TIMEOUT_SECONDS" in os.environ:
    options["socket_timeout"] = int(os.environ["TIMEOUT_SECONDS"])
if mode == "nodes":
    seeds = [stock.cluster.ClusterNode(host, int(port)) for host, port in (it.split(":") for it in addresses)]
    client = package.RedisCluster(startup_nodes=seeds, **options)
else:
    client = (package if mode == "gateway" else stock).Redis.from_url(f"redis://{addresses[0]}", **options)
purchase = client.register_script(PURCHASE)


def commands_of(text: str) -> list[list[str]]:
    return [command.split(",") for command in text.split(";") if command != "AWAIT"]


def shown(reply: Any) -> str:
    if isinstance(reply, Exception):
        return f"!{reply}"
    if isinstance(reply, bytes):
        return reply.decode()
    return "OK" if reply is True else str(reply) if isinstance(reply, int) else "*"


async def send(commands: list[list[Any]], milliseconds: int) -> list[Any]:
    if len(commands) > 1:
        pipeline = client.pipeline(transaction=False)
        for words in commands:
            pipeline.execute_command(*words)
        return list(await outcome(pipeline.execute(raise_on_error=False)))
    try:
        call = client.execute_command(*commands[0])
        return [await asyncio.wait_for(call, milliseconds / 1000 or None) if library == "asyncio" else call]
    except Exception as error:
        return [error]


async def play(move: str, own: str, shared: str) -> list[Any]:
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
        case "send":
            return ["|".join(map(shown, await send(commands_of(own), int(shared))))]
        case "transact":
            pipeline = client.pipeline(transaction=True)
            await outcome(pipeline.watch(shared))
            for key in (shared, "{farther}rate"):
                await outcome(pipeline.get(key))
            pipeline.multi()
            for words in commands_of(own):
                pipeline.execute_command(*words)
            return list(await outcome(pipeline.execute()))
        case "aside":
            kind = package.RedisCluster if mode == "nodes" else package.Redis
            return [await outcome(kind.from_url(f"redis://{addresses[0]}").execute_command("INCR", own))]
        case "share-pool":
            sharers = [package.Redis(connection_pool=client.connection_pool) for _ in range(2000)]
            return [await outcome(sharers[-1].execute_command("INCR", own))]
        case "log-in-beside":
            await outcome(type(client)(connection_pool=client.connection_pool).auth("secret", "green"))
            return []
        case "rotate":
            Vault.user = "green"
            return []
        case "send-none":
            return await send([["INCR", own], ["GET", own], ["SET", own, None]], 0)
        case "buy-and-count":
            pipeline = client.pipeline(transaction=False)
            await outcome(purchase([own], client=pipeline))
            return list(await outcome(pipeline.execute_command("INCR", own).execute()))
        case "fork":
            # This runs none of Python's hooks, as with uWSGI.
            if ctypes.PyDLL(None).fork() == 0:
                client.execute_command("INCR", own)
                os._exit(0)
            os.wait()
            return [client.execute_command("INCR", own)]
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
    with OUTPUT:
        print(caller, reply, flush=True)


async def serve() -> None:
    async with asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(answer(line))


if library == "asyncio":
    asyncio.run(serve())
else:
    for line in sys.stdin:
        if line.split()[1] != "fork":
            threading.Thread(target=finish, args=[answer(line)]).start()
            continue
        # A child that is forked in C would wait for ever for any other thread that wanted the interpreter.
        while len(os.listdir("/proc/self/task")) > 1:
            time.sleep(0.01)
        finish(answer(line))
