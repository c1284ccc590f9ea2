"""What the blocking and the asyncio classes share."""

from collections.abc import Sequence
from typing import Any

import redis

from ._sender import Sender, Watches
from ._tickets import CONNECT_TIMEOUT, TRY_TIMEOUT

DEFAULTS: dict[str, Any] = {"socket_timeout": TRY_TIMEOUT, "socket_connect_timeout": CONNECT_TIMEOUT}
# A client should start, and serve the other slots, while some have no owner.
CLUSTER_DEFAULTS: dict[str, Any] = DEFAULTS | {"require_full_coverage": False}


def encoding_of(options: dict[str, Any]) -> dict[str, Any]:
    """The options that a pipeline reads from its pool. A cluster's pipeline has a pool only for these."""
    names = ("encoding", "encoding_errors", "decode_responses", "protocol", "legacy_responses")
    return {name: options[name] for name in names if name in options}


class PipelineCore:
    """Takes the place of the methods of redis-py's Pipeline that send."""

    command_stack: Any
    scripts: Any
    watching: bool
    explicit_transaction: bool

    def attach(self, sender: Sender, is_transaction: bool) -> None:
        self._sender = sender
        self._is_transaction = is_transaction
        self._watches = Watches()

    async def _send_now(self, args: Sequence[Any], options: dict[str, Any]) -> Any:
        if args[0] == "WATCH":
            result = await self._sender.watch(args, self._watches)
            self.watching = True
            return result
        if args[0] in ("UNWATCH", "DISCARD"):
            await self._watches.end()
            self.watching = False
            return True
        return await self._sender.command(args, options, self._watches)

    async def _execute(self, raise_on_error: bool) -> list[Any]:
        queued = self.command_stack
        self._sender.scripts.update({script.sha: script.script for script in self.scripts})
        try:
            if not queued and not self.watching:
                return []
            if self._is_transaction or self.explicit_transaction:
                results = await self._sender.transaction(queued, self._watches)
            else:
                results = await self._sender.pipeline(queued, self._watches)
        finally:
            await self._reset()
        for position, result in enumerate(results):
            if raise_on_error and isinstance(result, Exception):
                if isinstance(result, redis.ResponseError):
                    self.annotate_exception(result, position + 1, queued[position][0])  # type: ignore[attr-defined]
                raise result
        return results

    async def _reset(self) -> None:
        self.command_stack = []
        self.scripts = set()
        self.watching = False
        self.explicit_transaction = False
        await self._watches.end()
