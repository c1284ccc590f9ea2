"""What an application asks for: a command, or a transaction."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import redis
from redis.client import EMPTY_RESPONSE, NEVER_DECODE
from redis.connection import DefaultParser
from redis.exceptions import ExecAbortError, NoScriptError

from ._servers import Address, Link, is_awaitable
from ._tickets import SCRIPT_ERROR, STAND_IN, Call, reply_text, text_of

# redis-py names a node for each piece of a command that it divides by slot. Here every key goes to its owner.
NOT_FOR_CALLBACKS = ("target_nodes", "keys", NEVER_DECODE)


async def read_reply(link: Link, blocks_for: float = 0, is_raw: bool = False) -> Any:
    """Returns an error reply like any other, and raises only if the connection has failed."""
    try:
        return await link.read(blocks_for, is_raw)
    except redis.RedisError as error:
        if reply_text(error) is None:
            raise
        return error


class Request:
    call: Call
    slot = 0
    # The node that has answered the last try with ASK.
    asked: Address | None = None
    reply: Any = None
    callbacks: Mapping[str, Callable[..., Any]] = {}

    def wire(self) -> list[Sequence[Any]]:
        """The commands of the next try."""
        raise NotImplementedError

    async def receive(self, link: Link) -> None:
        """Reads the replies to those, and tells the call."""
        raise NotImplementedError


class Command(Request):
    def __init__(self, args: Sequence[Any], options: Mapping[str, Any], scripts: Mapping[str, Any]) -> None:
        self.args = args
        self.options = options
        is_one_word = type(args[0]) is str and args[0].isalpha()
        self.words: Sequence[Any] = args if is_one_word else (*text_of(args[0]).split(), *args[1:])
        self.call = Call(self.words)
        is_by_hash = self.call.kind.is_script and self.name.startswith("EVALSHA") and len(self.words) > 1
        self.script = scripts.get(text_of(self.words[1])) if is_by_hash else None

    @property
    def name(self) -> str:
        return self.call.kind.name.upper()

    @classmethod
    def of_stand_in(cls, call: Call) -> "Command":
        command = cls(("EVAL", STAND_IN, 1, call.key), {}, {})
        command.call = call
        return command

    def send_script_whole(self) -> None:
        if self.script is not None:
            self.words = (self.name.replace("SHA", ""), self.script, *self.words[2:])
            self.script = None

    def wire(self) -> list[Sequence[Any]]:
        return [self.call.wrap(self.words)]

    async def receive(self, link: Link) -> None:
        self.callbacks = link.callbacks
        self.reply = await read_reply(link, self.call.try_blocks_for, NEVER_DECODE in self.options)
        if not isinstance(self.reply, Exception):
            return self.call.replied(None)
        if isinstance(self.reply, NoScriptError) and self.script is not None:
            self.send_script_whole()
            self.call.failed(self.reply, was_sent=False, is_passing=True)
        else:
            self.call.replied(self.reply)
        if isinstance(self.reply, redis.ResponseError) and str(self.reply).startswith(SCRIPT_ERROR):
            text = str(self.reply).removeprefix(SCRIPT_ERROR)
            self.reply = DefaultParser.parse_error(text)  # type: ignore[no-untyped-call]

    async def result(self) -> Any:
        """The value for the application, or the error."""
        reply = self.call.failure() or self.reply
        if isinstance(reply, redis.ResponseError) and EMPTY_RESPONSE in self.options:
            return self.options[EMPTY_RESPONSE]
        callback = self.callbacks.get(self.args[0])
        if callback is None or isinstance(reply, Exception):
            return reply
        options = self.options and {name: it for name, it in self.options.items() if name not in NOT_FOR_CALLBACKS}
        value = callback(reply, **options)
        return await value if is_awaitable(value) else value


def send_scripts_before_their_followers(commands: Sequence[Command]) -> None:
    """A node that lacked a script would run the later commands of its tag before the script could be sent whole."""
    if all(command.script is None for command in commands):
        return
    last_of_tag = {tag: command for command in commands for tag in command.call.tags}
    sent = set()
    for command in commands:
        if command.script is not None and command.call.tags:
            tag = command.call.tags[0]
            if last_of_tag[tag] is not command and (tag, command.script) not in sent:
                sent.add((tag, command.script))
                command.send_script_whole()


class Transaction(Request):
    def __init__(self, queued: Sequence[Command], watches: Sequence[Call]) -> None:
        self.queued = queued
        # redis-py marks a command that it expects the server to refuse, such as MGET with no key.
        self.sent = [command for command in queued if EMPTY_RESPONSE not in command.options]
        self.call = Call(("EXEC",), [command.call for command in queued], watches)
        for command in queued:
            command.send_script_whole()

    def wire(self) -> list[Sequence[Any]]:
        return [("MULTI",), *(command.words for command in self.sent), self.call.wrap(("EXEC",))]

    async def receive(self, link: Link) -> None:
        self.callbacks = link.callbacks
        *queueing, self.reply = [await read_reply(link, self.call.try_blocks_for) for _ in range(len(self.sent) + 2)]
        if isinstance(self.reply, ExecAbortError):
            self.reply = next((reply for reply in queueing if isinstance(reply, Exception)), self.reply)
        self.call.replied(self.reply if isinstance(self.reply, Exception) else None)

    async def results(self) -> list[Any]:
        reply = self.call.failure() or self.reply
        if isinstance(reply, Exception):
            raise reply
        if reply is None:
            raise redis.WatchError("Watched variable changed.")
        for command, own in zip(self.sent, reply, strict=True):
            command.reply = own
            command.callbacks = self.callbacks
            command.call.replied(None)
        return [await it.result() if it.call.is_answered else it.options[EMPTY_RESPONSE] for it in self.queued]
