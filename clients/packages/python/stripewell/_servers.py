"""Finds and lends the connections of redis-py's four clients: blocking or asyncio, at the nodes or at a gateway.

Everything here and in _sender is a coroutine. With a blocking client no coroutine ever suspends, so `finish` can run
it with no event loop.
"""

import asyncio
import contextlib
import inspect
import math
import random
import socket
import struct
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import redis
import redis.asyncio
from redis.exceptions import AskError, MovedError, RedisClusterException

Result = TypeVar("Result")
Address = tuple[str, int]

SLOT_COUNT = 16384
MIN_REFRESH_INTERVAL = 0.1
# A cancelled call is seldom a sign of a failure, so it has the map read less often.
MIN_UNAWAITED_REFRESH_INTERVAL = 1.0


def finish(coroutine: Coroutine[Any, Any, Result]) -> Result:
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: Result = stop.value
        return result
    raise AssertionError("a blocking client has suspended")


def is_awaitable(result: Any) -> bool:
    """inspect.isawaitable is slow for a plain value, and every reply is asked."""
    return hasattr(result, "__await__")


async def outcome(result: Any) -> Any:
    """The result of a method that blocks in one client and is a coroutine in the other."""
    return await result if is_awaitable(result) else result


@dataclass
class Link:
    """A borrowed connection."""

    address: Address
    connection: Any
    callbacks: Mapping[str, Callable[..., Any]]
    give_back: Callable[[Any], Any]

    async def send(self, commands: Sequence[Sequence[Any]]) -> None:
        await outcome(self.connection.send_packed_command(self.connection.pack_commands(commands)))

    async def read(self, blocks_for: float = 0, is_raw: bool = False) -> Any:
        """Returns a reply, and raises an error reply. The command may block for so many seconds."""
        connection = self.connection
        if not blocks_for:
            reply = connection.read_response(disable_decoding=is_raw, disconnect_on_error=False)
            return await reply if is_awaitable(reply) else reply
        options = {"disable_decoding": is_raw, "disconnect_on_error": False}
        seconds = blocks_for + (connection.socket_timeout or math.inf)
        limit = None if math.isinf(seconds) else seconds
        if not isinstance(connection, redis.asyncio.connection.AbstractConnection):
            return connection.read_response(timeout=limit, **options)
        try:
            return await asyncio.wait_for(self.connection.read_response(timeout=math.inf, **options), limit)
        except asyncio.TimeoutError:  # noqa: UP041, since it is not the built-in one in Python 3.10
            raise redis.TimeoutError(f"no reply from {self.address}") from None

    async def release(self) -> None:
        await outcome(self.give_back(self.connection))

    async def abort(self) -> None:
        """Closes with a reset, which discards what the network has yet to deliver, so that it cannot arrive late."""
        writer = getattr(self.connection, "_writer", None)
        transport = writer.get_extra_info("socket") if writer else getattr(self.connection, "_sock", None)
        if transport is not None:
            with contextlib.suppress(OSError):
                transport.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        if writer:
            writer.transport.abort()
        elif transport is not None:
            # The library would shut the socket down first, which looks like a client that waits for its replies.
            transport.close()
        try:
            await outcome(self.connection.disconnect(nowait=True))
        finally:
            await self.release()


class Gateway:
    """One server, which takes every key."""

    is_cluster = False

    def __init__(self, client: Any) -> None:
        self.client = client
        self.is_async = inspect.iscoroutinefunction(client.execute_command)

    async def sleep(self, seconds: float) -> None:
        if self.is_async:
            await asyncio.sleep(seconds)
        else:
            time.sleep(seconds)

    async def start(self) -> None:
        """Reads the first map of slots, unless the client has one."""

    def slot_of(self, key: Any) -> int:
        return 0

    async def owner_of(self, slot: int) -> Address:
        return ("gateway", 0)

    async def borrow(self, address: Address) -> Link:
        pool = self.client.connection_pool
        return Link(address, await outcome(pool.get_connection()), self.client.response_callbacks, pool.release)

    async def follow(self, error: Exception) -> Address | None:
        """Learns from a redirection, and returns the node that an ASK names."""
        return None

    async def refresh(self, failed: Address | None) -> None:
        """Reads the map of slots again."""

    def refresh_unawaited(self, failed: Address | None) -> None:
        """Likewise, in a task of its own."""


class Nodes(Gateway):
    """The nodes of a cluster."""

    is_cluster = True
    refreshed_at = -math.inf
    refreshing: "asyncio.Task[None] | None" = None

    async def start(self) -> None:
        if self.is_async and self.client.get_default_node() is None:
            await self.client.initialize()

    def slot_of(self, key: Any) -> int:
        """redis-py would ask its default node for the keys of some commands, and fail with that node."""
        return random.randrange(SLOT_COUNT) if key is None else int(self.client.keyslot(key))

    async def owner_of(self, slot: int) -> Address:
        node = self.client.nodes_manager.get_node_from_slot(slot)
        return (node.host, node.port)

    async def borrow(self, address: Address) -> Link:
        node = self.client.get_node(*address)
        if node is None:
            raise redis.ConnectionError(f"{address} is not in the map of slots")
        if not self.is_async:
            server = self.client.get_redis_connection(node)
            connection = server.connection_pool.get_connection()
            # The link keeps the server alive. If that left the map and were freed, it would close the connection.
            return Link(address, connection, server.response_callbacks, lambda it: server.connection_pool.release(it))
        link = Link(address, node.acquire_connection(), node.response_callbacks, node.release)
        try:
            if not link.connection.is_connected:
                await link.connection.connect()
        except BaseException:
            await link.abort()
            raise
        return link

    async def follow(self, error: Exception) -> Address | None:
        if not isinstance(error, AskError):
            return None
        manager = self.client.nodes_manager
        host, port = manager.remap_host_port(error.host, error.port)
        # Only a move makes the library learn of a node. If the slot has not moved yet, that node sends it back.
        if isinstance(error, MovedError) or manager.get_node(host, port) is None:
            with contextlib.suppress(KeyError):
                await outcome(manager.move_slot(error))
        return None if isinstance(error, MovedError) else (host, port)

    async def refresh(self, failed: Address | None) -> None:
        if not self.is_async:
            if self._is_refresh_due(MIN_REFRESH_INTERVAL):
                await self._read_map(failed)
        elif self._start_refresh(failed, MIN_REFRESH_INTERVAL) and self.refreshing:
            # The reading goes on if this caller is cancelled.
            await asyncio.wait([self.refreshing])

    def refresh_unawaited(self, failed: Address | None) -> None:
        self._start_refresh(failed, MIN_UNAWAITED_REFRESH_INTERVAL)

    def stop(self) -> None:
        if self.refreshing:
            self.refreshing.cancel()

    def _start_refresh(self, failed: Address | None, interval: float) -> bool:
        if (self.refreshing and not self.refreshing.done()) or not self._is_refresh_due(interval):
            return False
        self.refreshing = asyncio.create_task(self._read_map(failed))
        return True

    def _is_refresh_due(self, interval: float) -> bool:
        if time.monotonic() < self.refreshed_at + interval:
            return False
        self.refreshed_at = time.monotonic()
        return True

    async def _read_map(self, failed: Address | None) -> None:
        options: dict[str, Any] = {} if self.is_async else {"disconnect_startup_nodes_pools": False}
        name = f"{failed[0]}:{failed[1]}" if failed else None
        with contextlib.suppress(RedisClusterException, redis.RedisError):
            await outcome(self.client.nodes_manager.initialize(last_failed_node_name=name, **options))
