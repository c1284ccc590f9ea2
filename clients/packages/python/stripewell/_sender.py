"""Sends requests, and sends them again until each has ended."""

import asyncio
import contextlib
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

from ._issuer import Issuer
from ._logins import Logins
from ._order import next_tries, stages_of
from ._requests import Command, Request, Transaction, read_reply, send_scripts_before_their_followers
from ._servers import Address, Gateway, Link, outcome
from ._tickets import Call, State, UncertainError, is_keyless, pause_after, text_of

Queued = tuple[Sequence[Any], Mapping[str, Any]]

PLAIN_TYPES = frozenset([str, bytes, int, float])
FAILURES = (redis.ConnectionError, redis.TimeoutError, OSError, SlotNotCoveredError)
LASTING_FAILURES = (AuthenticationError, AuthorizationError)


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
    name = words[0].lower()
    return is_keyless(name, words) and not name.endswith("publish")


class Sender:
    def __init__(self, servers: Gateway) -> None:
        self.servers = servers
        self.issuer = Issuer()
        self.logins = Logins()
        # The body of each registered script, by its hash.
        self.scripts: dict[str, Any] = {}

    async def command(self, args: Sequence[Any], options: Mapping[str, Any], watches: Watches | None = None) -> Any:
        [result] = await self.pipeline([(args, options)], watches)
        if isinstance(result, Exception):
            raise result
        return result

    async def pipeline(self, queued: Sequence[Queued], watches: Watches | None = None) -> list[Any]:
        """Returns the value or the error of each command."""
        await self.servers.start()
        results: list[Any] = []
        commands = self._commands_of(queued)
        may_go_on = True
        # The commands with no key all go to one node, since only there do they keep their order.
        slot_for_keyless: int | None = None
        for needs_library, group in itertools.groupby(commands, self._needs_library):
            part = list(group)
            if needs_library:
                for command in part:
                    results.append(await (self._ask_library(command) if may_go_on else command.result()))
                    may_go_on &= not isinstance(results[-1], UncertainError)
                continue
            send_scripts_before_their_followers(part)
            for command in part if self.servers.is_cluster else ():
                # A message goes to the owner of its channel's slot.
                route = command.call.key if command.call.has_ticket else next(iter(command.words[1:]), None)
                if route is not None:
                    command.slot = self.servers.slot_of(route)
                    continue
                if slot_for_keyless is None:
                    slot_for_keyless = self.servers.slot_of(None)
                command.slot = slot_for_keyless
            may_go_on = may_go_on and await self._run(part, watches)
            results += [await command.result() for command in part]
        return results

    def _commands_of(self, queued: Sequence[Queued]) -> list[Command]:
        """Raises DataError for an argument that cannot be sent, while that still means that nothing has run."""
        for args, _ in queued:
            for word in args:
                if type(word) not in PLAIN_TYPES:
                    self.servers.client.get_encoder().encode(word)
        commands = [Command(args, options, self.scripts) for args, options in queued]
        for command in commands:
            if not command.call.has_ticket:
                self.logins.note(command.args)
        return commands

    def _needs_library(self, command: Command) -> bool:
        return self.servers.is_cluster and not command.call.has_ticket and is_for_library(command.args)

    async def watch(self, args: Sequence[Any], watches: Watches) -> Any:
        command = Command(args, {}, self.scripts)
        await self.servers.start()
        command.slot = self.servers.slot_of(command.call.key)
        if watches.slot not in (None, command.slot):
            raise redis.exceptions.CrossSlotTransactionError("All the watched keys must be in one slot")
        watches.slot = command.slot
        await self._run([command], watches)
        if isinstance(result := await command.result(), Exception):
            raise result
        watches.calls.append(command.call)
        return result

    async def transaction(self, queued: Sequence[Queued], watches: Watches) -> list[Any]:
        commands = self._commands_of(queued)
        await self.servers.start()
        slots = {self.servers.slot_of(key) for command in commands for key in command.call.keys.values()}
        if watches.slot is not None:
            slots.add(watches.slot)
        if len(slots) > 1:
            raise redis.exceptions.CrossSlotTransactionError("All the keys of a transaction must be in one slot")
        transaction = Transaction(commands, watches.calls)
        transaction.slot = slots.pop() if slots else 0
        await self._run([transaction], watches)
        return await transaction.results()

    async def _ask_library(self, command: Command) -> Any:
        try:
            return await outcome(self.servers.client.execute_command(*command.args, **command.options))
        except (redis.RedisError, RedisClusterException) as error:
            if not command.call.is_flush or not isinstance(error, FAILURES):
                return error
            command.call.failed(error, was_sent=True, is_passing=False)
            return command.call.failure()

    async def _run(self, requests: Sequence[Request], watches: Watches | None) -> bool:
        """Tells whether later commands of the pipeline may be sent."""
        await self._check_clock()
        for positions in stages_of([request.call for request in requests]):
            stage = [requests[position] for position in positions]
            if not await self._shut_out_left_writes(stage):
                return False
            await self._run_stage(stage, watches)
            # A flush that is still on its way would delete the later writes.
            if any(it.call.is_pending or (it.call.is_flush and it.call.may_have_run) for it in stage):
                return False
        return True

    async def _shut_out_left_writes(self, stage: Sequence[Request]) -> bool:
        stand_ins = [Command.of_stand_in(it) for it in self.issuer.stand_ins_before([it.call for it in stage])]
        if not stand_ins:
            return True
        for command in stand_ins:
            command.slot = self.servers.slot_of(command.call.key)
        await self._run_stage(stand_ins, None)
        return all(command.call.is_answered for command in stand_ins)

    async def _run_stage(self, requests: Sequence[Request], watches: Watches | None) -> None:
        calls = [request.call for request in requests]
        self.issuer.begin(calls)
        if self.logins.has_changed:
            for call in calls:
                call.may_repeat = False
        with contextlib.ExitStack() as at_end:
            at_end.callback(self.issuer.end, calls)
            due = requests
            may_repeat = False
            for round_number in itertools.count():
                began_at = time.monotonic()
                failed = await self._try(due, watches)
                if not any(call.is_pending for call in calls):
                    return
                if round_number == 0:
                    may_repeat = at_end.enter_context(self.logins.repeating())
                for call in calls:
                    if call.is_pending and call.may_have_run and not (may_repeat or call.is_read):
                        call.state = State.GIVEN_UP
                if any(request.call.has_blocked(began_at) for request in due):
                    pending = [call for call in calls if call.is_pending]
                    for call in pending:
                        call.note_wait(has_company=len(pending) > 1)
                due = [requests[position] for position in next_tries(calls)]
                if not any([request.call.is_patient() for request in due]):  # noqa: C419, since each is told
                    return
                await self.servers.sleep(pause_after(round_number))
                if failed or round_number:
                    await self.servers.refresh(failed)
                for request in due:
                    if request.call.state is State.NEEDS_NEW_NUMBER:
                        self.issuer.renumber(request.call)

    async def _check_clock(self) -> None:
        if not self.issuer.wants_clock():
            return
        reading = None
        try:
            with contextlib.suppress(redis.RedisError, RedisClusterException):
                seconds, micros = await outcome(self.servers.client.time())
                reading = seconds * 1_000_000 + micros
        finally:
            # This also runs if the caller is cancelled, so that a silent node does not hold up every call.
            self.issuer.note_clock(reading)

    async def _try(self, requests: Sequence[Request], watches: Watches | None) -> Address | None:
        """Sends to every node before it reads from any. Returns a node that has failed, if there is one."""
        shares: dict[Address, Exchange] = {}
        # A slot's requests keep their order only on one connection, and another thread may change the map meanwhile.
        ways: dict[int, Address] = {}
        for request in requests:
            try:
                address = ways.get(request.slot) or request.asked or await self.servers.owner_of(request.slot)
            except SlotNotCoveredError as error:
                request.call.failed(error, was_sent=False, is_passing=True)
                continue
            ways[request.slot] = address
            if address not in shares:
                shares[address] = Exchange(self.servers, address, watches)
            shares[address].requests.append(request)
        try:
            for exchange in shares.values():
                await exchange.send()
            for exchange in shares.values():
                await exchange.receive()
        except asyncio.CancelledError:
            # If every call is cancelled in its first try, nothing else reads the map.
            silent = (address for address, it in shares.items() if it.answered < len(it.requests))
            self.servers.refresh_unawaited(next(silent, None))
            raise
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
    has_watches: bool = False
    was_sent: bool = False
    has_failed: bool = False

    async def send(self) -> None:
        wire = [words for it in self.requests for words in ([("ASKING",), *it.wire()] if it.asked else it.wire())]
        try:
            if self.watches and self.watches.link and self.watches.link.address == self.address:
                self.link = self.watches.link
                self.watches.link = None
                self.has_watches = True
            else:
                self.link = await self.servers.borrow(self.address)
            self.was_sent = True
            await self.link.send(wire)
        except FAILURES as error:
            self.fail(error)

    async def receive(self) -> None:
        if self.link is None or self.has_failed:
            return
        has_later_message = False
        for request in reversed(self.requests):
            if request.call.blocks_for:
                request.call.precedes_message = has_later_message
            has_later_message |= request.call.is_message
        try:
            for request in self.requests:
                if request.asked:
                    await read_reply(self.link)
                await request.receive(self.link)
                self.answered += 1
                request.asked = None
                if isinstance(request.reply, Exception):
                    # A script that names no key learns its slot from a redirection.
                    request.slot = getattr(request.reply, "slot_id", request.slot)
                    request.asked = await self.servers.follow(request.reply)
        except Exception as error:
            if isinstance(error, redis.TimeoutError):
                request.call.slow_tries += 1
            # Whatever has gone wrong, the requests may have run.
            self.fail(error)

    def fail(self, error: Exception) -> None:
        self.has_failed = True
        is_passing = isinstance(error, FAILURES) and not isinstance(error, LASTING_FAILURES)
        for request in self.requests[self.answered :]:
            request.asked = None
            # An outage fills the pool, so a call in doubt waits for room.
            is_turned_away = isinstance(error, MaxConnectionsError) and not request.call.may_have_run
            request.call.failed(error, self.was_sent, is_passing and not is_turned_away)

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
        if self.watches is None or has_ended_watches or not (is_watch or self.has_watches):
            await self.link.release()
            return
        earlier = self.watches.link
        self.watches.link = self.link
        if earlier is not None:
            await earlier.abort()
