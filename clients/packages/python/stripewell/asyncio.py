"""The classes of stripewell, for asyncio."""

from typing import Any

import redis.asyncio
from redis.commands.core import AsyncScript

from ._logins import logins_of, logins_of_pool
from ._pipelines import CLUSTER_DEFAULTS, DEFAULTS, PipelineCore, encoding_of
from ._sender import Sender, is_for_library
from ._servers import Gateway, Nodes
from ._tickets import UncertainError

__all__ = ["Pipeline", "Redis", "RedisCluster", "UncertainError"]


class Pipeline(PipelineCore, redis.asyncio.client.Pipeline):  # type: ignore[misc]
    """A pipeline or a transaction, at the nodes or at a gateway."""

    async def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
        return await self._send_now(args, options)

    async def execute(self, raise_on_error: bool = True) -> list[Any]:
        return await self._execute(raise_on_error)

    async def reset(self) -> None:  # type: ignore[override]
        await self._reset()


class _Client:
    _sender: Sender

    async def execute_command(self, *args: Any, **options: Any) -> Any:
        if is_for_library(args):
            self._sender.logins.note(args)
            return await super().execute_command(*args, **options)  # type: ignore[misc]
        return await self._sender.command(args, options)

    def register_script(self, script: Any) -> AsyncScript:
        registered = AsyncScript(self, script)  # type: ignore[arg-type]
        self._sender.scripts[registered.sha] = script
        return registered

    def _pipeline(self, pool: redis.asyncio.ConnectionPool, is_transaction: bool) -> Pipeline:
        pipeline = Pipeline(pool, {}, is_transaction, None)
        pipeline.attach(self._sender, is_transaction)
        return pipeline


class Redis(_Client, redis.asyncio.Redis):  # type: ignore[misc]
    """redis.asyncio.Redis with tickets, for a gateway."""

    def __init__(self, **options: Any) -> None:
        self._sender = Sender(Gateway(self))
        super().__init__(**DEFAULTS | options)
        self._sender.logins = logins_of_pool(self.connection_pool)

    @classmethod
    def from_url(cls, url: str, *args: Any, **options: Any) -> Any:
        return super().from_url(url, *args, **DEFAULTS | options)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Pipeline:
        return self._pipeline(self.connection_pool, transaction)


class RedisCluster(_Client, redis.asyncio.RedisCluster):  # type: ignore[misc]
    """redis.asyncio.RedisCluster with tickets."""

    def __init__(self, *args: Any, **options: Any) -> None:
        self._nodes = Nodes(self)
        self._sender = Sender(self._nodes)
        self._sender.logins = logins_of(options)
        super().__init__(*args, **CLUSTER_DEFAULTS | options)
        self._encoding = redis.asyncio.ConnectionPool(**encoding_of(self.get_connection_kwargs()))

    async def aclose(self) -> None:
        self._nodes.stop()
        await super().aclose()

    def pipeline(self, transaction: Any = None, shard_hint: Any = None) -> Pipeline:  # type: ignore[override]
        return self._pipeline(self._encoding, bool(transaction))
