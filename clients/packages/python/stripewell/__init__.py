"""Makes redis-py run each write exactly once on Stripewell.

    from stripewell import RedisCluster  # or Redis, for a gateway

The classes take redis-py's arguments. A call gets a ticket, and is sent again with it until it has an answer or 30 s
have passed. stripewell.asyncio has the same classes for asyncio.
"""

from typing import Any

import redis
from redis.commands.core import Script

from ._logins import logins_of, logins_of_pool
from ._pipelines import CLUSTER_DEFAULTS, DEFAULTS, PipelineCore, encoding_of
from ._sender import Sender, is_for_library
from ._servers import Gateway, Nodes, finish
from ._tickets import UncertainError

__all__ = ["Pipeline", "Redis", "RedisCluster", "UncertainError"]


class Pipeline(PipelineCore, redis.client.Pipeline):
    """A pipeline or a transaction, at the nodes or at a gateway."""

    def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
        return finish(self._send_now(args, options))

    def execute(self, raise_on_error: bool = True) -> list[Any]:
        return finish(self._execute(raise_on_error))

    def reset(self) -> None:  # type: ignore[override]
        finish(self._reset())


class _Client:
    _sender: Sender

    def execute_command(self, *args: Any, **options: Any) -> Any:
        if is_for_library(args):
            self._sender.logins.note(args)
            return super().execute_command(*args, **options)  # type: ignore[misc]
        return finish(self._sender.command(args, options))

    def register_script(self, script: Any) -> Script:
        registered = Script(self, script)  # type: ignore[arg-type]
        self._sender.scripts[registered.sha] = script
        return registered

    def _pipeline(self, pool: redis.ConnectionPool, is_transaction: bool) -> Pipeline:
        pipeline = Pipeline(pool, {}, is_transaction, None)
        pipeline.attach(self._sender, is_transaction)
        return pipeline


class Redis(_Client, redis.Redis):
    """redis.Redis with tickets, for a gateway."""

    def __init__(self, *args: Any, **options: Any) -> None:
        self._sender = Sender(Gateway(self))
        super().__init__(*args, **DEFAULTS | options)
        self._sender.logins = logins_of_pool(self.connection_pool)

    @classmethod
    def from_url(cls, url: str, **options: Any) -> Any:
        return super().from_url(url, **DEFAULTS | options)

    def pipeline(self, transaction: bool = True, shard_hint: Any = None) -> Pipeline:
        return self._pipeline(self.connection_pool, transaction)


class RedisCluster(_Client, redis.RedisCluster):
    """redis.RedisCluster with tickets."""

    def __init__(self, *args: Any, **options: Any) -> None:
        self._sender = Sender(Nodes(self))
        self._sender.logins = logins_of(options)
        super().__init__(*args, **CLUSTER_DEFAULTS | options)
        self._encoding = redis.ConnectionPool(**encoding_of(self.nodes_manager.connection_kwargs))

    def pipeline(self, transaction: bool | None = None, shard_hint: Any = None) -> Pipeline:
        return self._pipeline(self._encoding, bool(transaction))
