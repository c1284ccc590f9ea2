"""Sends requests, and sends them again until each has ended."""

import itertools
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

import redis
from redis.exceptions import (
    AuthenticationError,
    AuthorizationError,
    MaxConnectionsError,
    RedisClusterException,
    SlotNotCoveredError,
)

from ._requests import Command, Request, Transaction, read_reply
from ._servers import Address, Gateway, Link, outcome
from ._tickets import PATIENCE, Call, Issuer, State, end_overtaken, pause_after, stages_of, tag_of, text_of

Queued = tuple[Sequence[Any], Mapping[str, Any]]

FAILURES = (redis.ConnectionError, redis.TimeoutError, OSError, SlotNotCoveredError)
LASTING_FAILURES = (AuthenticationError, AuthorizationError, MaxConnectionsError)


@dataclass
class Watches:
    """The watches of one pipeline. Its EXEC names them, so it cannot run on a connection that lacks them."""

    calls: list[Call] = field(default_factory=list)
    slot: int | None = None
    link: Link | None = None

    async def end(self) -> None:
        link = self.link
        self.calls = []
        self.slot = None
        self.link = None
        if link is None:
            return
        try:
            await link.send([("UNWATCH",)])
            await read_reply(link)
        except BaseException as error:
            await link.abort()
            if not isinstance(error, FAILURES):
                raise
        else:
            await link.release()


def is_for_library(args: Sequence[Any]) -> bool:
    """Whether a command has no ticket, and may be sent twice. A message has no ticket either, but may not."""
    words = (*text_of(args[0]).split(), *args[1:4])
    return tag_of(words) is None and not words[0].upper().endswith("PUBLISH")


class Sender:
    def __init__(self, servers: Gateway) -> None:
        self.servers = servers
        self.issuer = Issuer()
        # The body of each registered script, by its hash.
        self.scripts: dict[str, Any] = {}

    async def command(self, args: Sequence[Any], options: Mapping[str, Any], watches: Watches | None = None) -> Any:
        [result] = await self.pipeline([(args, options)], watches)
        if isinstance(result, Exception):
            raise result
        return result

    async def pipeline(self, queued: Sequence[Queued], watches: Watches | None = None) -> list[Any]:
        """Returns the value or the error of each command."""
        results: list[Any] = []
        for needs_library, part in itertools.groupby(
            queued, lambda it: self.servers.is_cluster and is_for_library(it[0])
        ):
            if needs_library:
                results += [await self._ask_library(*it) for it in part]
                continue
            commands = [Command(args, options, self.scripts) for args, options in part]
            for command in commands:
                command.slot = await self.servers.slot_of(command.args)
            await self._run(commands, watches)
            results += [await command.result() for command in commands]
        return results

    async def watch(self, args: Sequence[Any], watches: Watches) -> Any:
        command = Command(args, {}, self.scripts)
        command.slot = await self.servers.slot_of(args)
        if watches.slot not in (None, command.slot):
            raise redis.exceptions.CrossSlotTransactionError("All the watched keys must be in one slot")
        watches.slot = command.slot
        await self._run([command], watches)
        if isinstance(result := await command.result(), Exception):
            raise result
        watches.calls.append(command.call)
        return result

    async def transaction(self, queued: Sequence[Queued], watches: Watches) -> list[Any]:
        commands = [Command(args, options, self.scripts) for args, options in queued]
        keyed = [it for it in commands if it.call.tag is not None and not (it.call.is_wide and "EVAL" in it.name)]
        slots = {await self.servers.slot_of(it.args) for it in keyed}
        if watches.slot is not None:
            slots.add(watches.slot)
        if len(slots) > 1:
            raise redis.exceptions.CrossSlotTransactionError("All the keys of a transaction must be in one slot")
        transaction = Transaction(commands, watches.calls)
        transaction.slot = slots.pop() if slots else 0
        await self._run([transaction], watches)
        return await transaction.results()

    async def _ask_library(self, args: Sequence[Any], options: Mapping[str, Any]) -> Any:
        try:
            return await outcome(self.servers.client.execute_command(*args, **options))
        except redis.RedisError as error:
            return error

    async def _run(self, requests: Sequence[Request], watches: Watches | None) -> None:
        await self._check_clock()
        for positions in stages_of([request.call for request in requests]):
            stage = [requests[position] for position in positions]
            await self._run_stage(stage, watches)
            if any(request.call.is_pending for request in stage):
                return

    async def _run_stage(self, requests: Sequence[Request], watches: Watches | None) -> None:
        calls = [request.call for request in requests]
        for call in calls:
            self.issuer.begin(call)
        try:
            pending = requests
            deadline = None
            for round_number in itertools.count():
                failed = await self._try(pending, watches)
                if not any(request.call.is_pending for request in pending):
                    return
                end_overtaken(calls)
                pending = [request for request in pending if request.call.is_pending]
                deadline = deadline or time.monotonic() + PATIENCE
                if not pending or time.monotonic() > deadline:
                    return
                await self.servers.sleep(pause_after(round_number))
                if failed or round_number:
                    await self.servers.refresh(failed)
                for request in pending:
                    if request.call.state is State.NEEDS_NEW_NUMBER:
                        self.issuer.renumber(request.call)
        finally:
            for call in calls:
                self.issuer.end(call)

    async def _check_clock(self) -> None:
        if not self.issuer.wants_clock():
            return
        try:
            seconds, micros = await outcome(self.servers.client.time())
        except (redis.RedisError, RedisClusterException):
            self.issuer.note_clock(None)
        else:
            self.issuer.note_clock(seconds * 1_000_000 + micros)

    async def _try(self, requests: Sequence[Request], watches: Watches | None) -> Address | None:
        """Sends to every node before it reads from any. Returns a node that has failed, if there is one."""
        shares: dict[Address, Exchange] = {}
        for request in requests:
            try:
                address = request.asked or await self.servers.owner_of(request.slot)
            except SlotNotCoveredError as error:
                request.call.failed(error, was_sent=False, is_passing=True)
            else:
                shares.setdefault(address, Exchange(self.servers, address, watches)).requests.append(request)
        try:
            for exchange in shares.values():
                await exchange.send()
            for exchange in shares.values():
                await exchange.receive()
        finally:
            for exchange in shares.values():
                await exchange.end()
        return next((address for address, exchange in shares.items() if exchange.has_failed), None)


@dataclass
class Exchange:
    """The share of one node in a try."""

    servers: Gateway
    address: Address
    watches: Watches | None
    requests: list[Request] = field(default_factory=list)
    link: Link | None = None
    answered: int = 0
    was_sent: bool = False
    has_failed: bool = False

    async def send(self) -> None:
        wire = [words for it in self.requests for words in ([("ASKING",), *it.wire()] if it.asked else it.wire())]
        try:
            if self.watches and self.watches.link and self.watches.link.address == self.address:
                self.link = self.watches.link
                self.watches.link = None
            else:
                self.link = await self.servers.borrow(self.address)
            self.was_sent = True
            await self.link.send(wire)
        except FAILURES as error:
            self.fail(error)

    async def receive(self) -> None:
        if self.link is None or self.has_failed:
            return
        try:
            for request in self.requests:
                if request.asked:
                    await read_reply(self.link)
                await request.receive(self.link)
                self.answered += 1
                # A script that names no key learns its slot from a redirection.
                request.slot = getattr(request.reply, "slot_id", request.slot)
                request.asked = await self.servers.follow(request.reply)
        except Exception as error:
            # Whatever has gone wrong, the requests may have run.
            self.fail(error)

    def fail(self, error: Exception) -> None:
        self.has_failed = True
        is_passing = isinstance(error, FAILURES) and not isinstance(error, LASTING_FAILURES)
        for request in self.requests[self.answered :]:
            request.asked = None
            request.call.failed(error, self.was_sent, is_passing)

    async def end(self) -> None:
        """This also runs if the caller is cancelled or interrupted."""
        if self.link is None:
            return
        if self.answered < len(self.requests):
            for request in self.requests[self.answered :]:
                request.call.may_have_run = True
            await self.link.abort()
            return
        last = self.requests[-1]
        is_watch = isinstance(last, Command) and last.name == "WATCH"
        has_ended_watches = isinstance(last, Transaction) and last.call.is_answered
        if self.watches is None or has_ended_watches or not (is_watch or self.watches.calls):
            await self.link.release()
            return
        earlier = self.watches.link
        self.watches.link = self.link
        if earlier is not None:
            await earlier.abort()
