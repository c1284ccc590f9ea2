"""Numbers a client's calls, and decides what to do after each try. It does no I/O. See docs/tickets.md."""

import enum
import os
import random
import re
import secrets
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import redis

# How long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it.
TRY_TIMEOUT = 2.0
CONNECT_TIMEOUT = 1.0
# How long a call is tried again after its first failure. Receipts last longer.
PATIENCE = 30.0
CLOCK_LIFETIME = 60.0

# These have no key, and so no receipt. Neither has a command with no argument.
KEYLESS = re.compile(
    "acl|auth|client|cluster|clusterscan|command|config|debug|echo|flushall|flushdb|function|hello|info|keys|latency"
    "|memory|once|ping|s?publish|pubsub|scan|script|select|slowlog|wait|.*subscribe"
)
# Of those, these neither change nor show any key, so a later command may pass them.
PASSABLE = re.compile("s?publish|ping|echo|time")
BLOCKING = re.compile("bl(pop|move|mpop)|brpop(lpush)?|bz(pop(min|max)|mpop)|xread(group)?")
# These leave no receipt, so a repeat reads again.
READS = frozenset(
    """
    bitcount bitfield_ro bitpos dump eval_ro evalsha_ro exists expiretime get getbit getrange hexists hexpiretime
    hget hgetall hkeys hlen hmget hpexpiretime hpttl hrandfield hscan hstrlen httl hvals lcs lindex llen lpos lrange
    mget object pexpiretime pfcount pttl scard sdiff sinter sintercard sismember smembers smismember sort_ro
    srandmember sscan strlen substr sunion touch ttl type xinfo xlen xpending xrange xread xrevrange zcard zcount
    zdiff zinter zintercard zlexcount zmscore zrandmember zrange zrangebylex zrangebyscore zrank zrevrange
    zrevrangebylex zrevrangebyscore zrevrank zscan zscore zunion
    """.split()  # noqa: SIM905
)
KEY_IS_SECOND = re.compile("object|xinfo|xgroup|bitop|[lz]mpop|zunion|zinter|zdiff|[sz]intercard")
MANY_KEYS = re.compile("mget|mset|del|unlink|exists|touch")
SCRIPT = re.compile("(eval|evalsha|fcall)(_ro)?")

# Each of these says that one try has not run, and nothing of an earlier try.
PASSING_REFUSAL = re.compile(r"(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS|LOADING)\b")
LACK_OF_ROOM = re.compile(r"(OVERLOADED|OOM|BUSY|ERR max number of clients)\b")
LASTING_REFUSAL = re.compile(r"(NOAUTH|NOPERM|WRONGPASS|EXECABORT|ERR tickets need|ERR unknown command)\b")
WRONG_NUMBER = re.compile(r"(UNCERTAIN forgotten|ERR ticket ahead) ([0-9a-fA-F]+)")

# If a script's reply is lost and the next node lacks the script, this is sent under the same ticket. It gets the
# script's receipt, or leaves a receipt of its own, after which the script cannot run.
STAND_IN = "return redis.error_reply('NOTRUN the script has not run')"


class UncertainError(redis.RedisError):
    """The request may or may not have run."""


class State(enum.Enum):
    NEEDS_TRY = enum.auto()
    NEEDS_NEW_NUMBER = enum.auto()
    ANSWERED = enum.auto()
    GIVEN_UP = enum.auto()


@dataclass
class Series:
    """The rising numbers of one id. A client begins a new series after a fork, or if its numbers must go back."""

    client: int = field(default_factory=lambda: secrets.randbits(64))
    last: int = 0
    fence: int = 0
    # The numbers of the calls that have not ended, in rising order.
    waiting: dict[int, None] = field(default_factory=dict)


def text_of(word: Any) -> str:
    return bytes(word).decode(errors="replace") if isinstance(word, bytes | bytearray | memoryview) else str(word)


def tag_of(words: Sequence[Any]) -> str | None:
    """The hash tag of a command's first key, or None if the command can have no receipt."""
    name = text_of(words[0]).lower()
    if len(words) < 2 or KEYLESS.fullmatch(name):
        return None
    position = 2 if KEY_IS_SECOND.fullmatch(name) else 1
    if SCRIPT.fullmatch(name) or name in ("blmpop", "bzmpop"):
        position = 3
    elif name.startswith("xread"):
        position = next((index + 1 for index, word in enumerate(words) if text_of(word).lower() == "streams"), 1)
    key = text_of(words[min(position, len(words) - 1)])
    tag, closer, _ = key.partition("{")[2].partition("}")
    return tag if tag and closer else key


def is_wide(words: Sequence[Any]) -> bool:
    """Whether it may use keys of any tag. A gateway takes some commands with many, and a script may name no key."""
    name = text_of(words[0]).lower()
    return len(words) > 2 and bool(MANY_KEYS.fullmatch(name) or (SCRIPT.fullmatch(name) and text_of(words[2]) == "0"))


def reply_text(error: BaseException) -> str | None:
    """What the server has sent, or None if the error is not a reply. redis-py strips the codes that it knows."""
    code = getattr(error, "status_code", None)
    if code is None:
        return str(error) if isinstance(error, redis.ResponseError) else None
    return str(error) if str(error).startswith(code) else f"{code} {error}"


class Call:
    """One command or one transaction, with all its tries."""

    def __init__(self, tag: str | None, name: str, is_wide: bool, watches: Sequence["Call"] = ()) -> None:
        self.tag = tag
        self.is_by_hash = name.startswith("evalsha")
        self.may_block = bool(BLOCKING.fullmatch(name))
        self.is_read = name in READS
        self.is_wide = is_wide
        self.is_barrier = tag is None and not PASSABLE.fullmatch(name)
        self.watches = watches
        self.series: Series | None = None
        self.number = 0
        self.ticket = ""
        self.state = State.NEEDS_TRY
        self.may_have_run = False
        self.cause: Exception | None = None
        # The NOSCRIPT that the stand-in is sent for.
        self.missing_script: Exception | None = None
        # What a node has said of a number that it would not take.
        self.hint = 0
        self.is_ahead = False

    @property
    def is_pending(self) -> bool:
        return self.state in (State.NEEDS_TRY, State.NEEDS_NEW_NUMBER)

    @property
    def is_answered(self) -> bool:
        return self.state is State.ANSWERED

    def wrap(self, words: Sequence[Any]) -> Sequence[Any]:
        if self.tag is None:
            return words
        ticket = self.ticket + "".join(f".{watch.number:x}" for watch in self.watches)
        if self.missing_script is not None:
            return ("ONCE", ticket, "EVAL", STAND_IN, *words[2:])
        return ("ONCE", ticket, *words)

    def failed(self, cause: Exception, was_sent: bool, is_passing: bool) -> None:
        """Records a try with no reply. One that is passing is worth another try."""
        self.cause = cause
        self.may_have_run |= was_sent
        self._try_again_if(is_passing)

    def replied(self, error: Exception | None) -> None:
        """Records a server's reply, which is None unless it is an error."""
        self.cause = error
        if error is None:
            return self._settle(State.ANSWERED)
        text = reply_text(error) or ""
        if number := WRONG_NUMBER.match(text):
            self.hint = int(number[2], 16)
            self.is_ahead = number[1] == "ERR ticket ahead"
            self.state = State.GIVEN_UP if self.may_have_run else State.NEEDS_NEW_NUMBER
        elif text.startswith("SUPERSEDED"):
            # Another caller has given up on a later number. A try that had run would have left its receipt.
            self.hint = 0
            self.is_ahead = False
            self.missing_script = None
            self._settle(State.NEEDS_NEW_NUMBER)
        elif text.startswith("UNCERTAIN"):
            self.failed(error, was_sent=True, is_passing=True)
        elif PASSING_REFUSAL.match(text):
            self._try_again_if(True)
        elif LACK_OF_ROOM.match(text):
            self._try_again_if(self.may_have_run)
        elif LASTING_REFUSAL.match(text):
            self.state = State.GIVEN_UP
        elif text.startswith("NOSCRIPT") and self.is_by_hash and self.may_have_run:
            self.missing_script = error
            # The stand-in could not find the receipt of a script that names no key.
            self._try_again_if(not self.is_wide)
        elif text.startswith("NOTRUN") and self.missing_script is not None:
            self.cause = self.missing_script
            self._settle(State.GIVEN_UP)
        else:
            self._settle(State.ANSWERED)

    def failure(self) -> Exception | None:
        """The error to report once the tries have ended, or None if the last reply stands."""
        if self.is_answered:
            return None
        if self.may_have_run:
            error = UncertainError(f"UNCERTAIN the request may or may not have run (its last try got: {self.cause})")
            error.__cause__ = self.cause
            return error
        if self.state is State.NEEDS_NEW_NUMBER:
            return redis.ResponseError("TRYAGAIN: nothing was changed, since the ticket's number was refused")
        return self.cause or redis.ResponseError("TRYAGAIN: nothing was changed, since an earlier command has failed")

    def _settle(self, state: State) -> None:
        self.state = state
        self.may_have_run = False

    def _try_again_if(self, is_worth_it: bool) -> None:
        is_safe = self.tag is not None or not self.may_have_run
        self.state = State.NEEDS_TRY if is_worth_it and is_safe else State.GIVEN_UP


def stages_of(calls: Sequence[Call]) -> list[list[int]]:
    """Divides a pipeline, by the positions of its calls.

    A read that is sent again must not see a later write of its pipeline. So such a write goes in a later stage.
    Nothing passes a command with no key, such as FLUSHALL, in either direction. So it shares no stage with keys.
    """
    stages: list[list[int]] = [[]]
    is_any_wide = any(call.is_wide for call in calls)
    latest: dict[str, int] = {}
    is_reading: dict[str, bool] = {}
    floor = 0
    for position, call in enumerate(calls):
        if position and call.is_barrier != calls[position - 1].is_barrier:
            floor = len(stages)
        stage = max(len(stages) - 1, floor)
        if call.tag is not None:
            tag = "" if is_any_wide else call.tag
            stage = max(latest.get(tag, 0) + (is_reading.get(tag, False) and not call.is_read), floor)
            latest[tag] = stage
            is_reading[tag] = call.is_read
        if stage == len(stages):
            stages.append([])
        stages[stage].append(position)
    return stages


def end_overtaken(calls: Sequence[Call]) -> None:
    """Ends each call of a pipeline that would now run after a later call on the same keys."""
    answered_tags: set[str | None] = set()
    for call in reversed(calls):
        if call.is_answered and call.tag is not None:
            answered_tags.add(call.tag)
        elif call.is_pending and call.tag in answered_tags and not call.may_have_run:
            call.state = State.GIVEN_UP
            call.cause = redis.ResponseError("TRYAGAIN: nothing was changed, and a later command has run")


def pause_after(round_number: int) -> float:
    return random.uniform(0.5, 1) * 0.005 * (1 << min(round_number, 6)) if round_number else 0


class Issuer:
    """Gives out the tickets of one client. The local clock stands in only while TIME fails."""

    def __init__(self) -> None:
        self._start_afresh()
        self._set_clock(time.time_ns() // 1000)
        self._next_reading: float | None = None

    def _start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._series = Series()
        # A call that may block has a series to itself, so that it keeps no receipt from being freed. The next such call
        # takes that series again, which frees the last one's receipt.
        self._spares: list[Series] = []
        self._process = os.getpid()

    def wants_clock(self) -> bool:
        """Until the first reading has ended, every caller makes one. Later ones fall to a single caller."""
        if self._next_reading is None:
            return True
        if time.monotonic() < self._next_reading:
            return False
        self._next_reading = time.monotonic() + CLOCK_LIFETIME
        return True

    def note_clock(self, micros: int | None) -> None:
        if micros is not None:
            self._set_clock(micros)
        self._next_reading = time.monotonic() + (TRY_TIMEOUT if micros is None else CLOCK_LIFETIME)

    def begin(self, call: Call) -> None:
        if call.tag is None:
            return
        # A child that kept its parent's id would get the replies to its parent's writes. No hook would tell of the
        # fork if it was made in C, as by uWSGI.
        if self._process != os.getpid():
            self._start_afresh()
        with self._lock:
            series = self._series
            if call.may_block:
                series = self._spares.pop() if self._spares else Series()
            call.series = series
            call.number = series.last = max(series.last + 1, self._now())
            series.waiting[call.number] = None
            call.ticket = f"{series.client:x}.{call.number:x}.{next(iter(series.waiting)):x}.{series.fence:x}"

    def end(self, call: Call) -> None:
        if call.series is None:
            return
        with self._lock:
            call.series.waiting.pop(call.number, None)
            # A try may still be on its way, and must not undo a later write.
            if call.may_have_run:
                call.series.fence = max(call.series.fence, call.number)
            if call.may_block:
                self._spares.append(call.series)

    def renumber(self, call: Call) -> None:
        self.end(call)
        with self._lock:
            if call.is_ahead and (call.may_block or call.series is self._series):
                self._series = Series()
                self._spares = []
                self._set_clock(call.hint)
            elif not call.is_ahead and call.hint > self._now():
                self._set_clock(call.hint)
        self.begin(call)
        call.state = State.NEEDS_TRY

    def _set_clock(self, micros: int) -> None:
        self._offset = micros - time.monotonic_ns() // 1000

    def _now(self) -> int:
        return self._offset + time.monotonic_ns() // 1000
