"""Tells what a command's words mean, and decides what to do after each try. It does no I/O. See docs/tickets.md."""

import enum
import functools
import math
import random
import re
import time
from collections.abc import Sequence
from typing import Any, NamedTuple

import redis

# How long a try waits for its reply. A node holds a request for up to 1.5 s before it refuses it.
TRY_TIMEOUT = 2.0
CONNECT_TIMEOUT = 1.0
# How long a call is tried again after its first failure. Receipts last longer.
PATIENCE = 30.0
# A node refuses a request within 3 s, so a try that has lasted this long was blocked in good order.
HAS_BLOCKED = 4.0
# A pop with no timeout is sent again this often, since its node may be frozen or gone.
LONGEST_WAIT = 30.0

# These have no key, and so no receipt. Neither has a command with no argument.
KEYLESS = re.compile(
    "acl|auth|client|cluster|clusterscan|command|config|debug|echo|flushall|flushdb|function|hello|info|keys|latency"
    "|memory|once|ping|s?publish|pubsub|scan|script|select|slowlog|stripewell|wait|.*subscribe"
)
# Of those, these neither change nor show any key, so a later command may pass them.
PASSABLE = re.compile("s?publish|ping|echo|time")
# The position of each blocking command's timeout, in seconds.
TIMEOUT_POSITIONS = {"blmpop": 1, "bzmpop": 1} | dict.fromkeys(
    ["blpop", "brpop", "brpoplpush", "blmove", "bzpopmin", "bzpopmax"], -1
)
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
PASSING_REFUSAL = re.compile(r"(MOVED|ASK|TRYAGAIN|CLUSTERDOWN|NOREPLICAS)\b")
# The application has to act on these, unless a try may have run.
HANDED_ON_REFUSAL = re.compile(r"(OVERLOADED|OOM|LOADING|BUSY|ERR max number of clients)\b")
LASTING_REFUSAL = re.compile(r"(NOAUTH|NOPERM|WRONGPASS|EXECABORT|ERR tickets need|ERR unknown command)\b")
WRONG_NUMBER = re.compile(r"(UNCERTAIN forgotten|ERR ticket ahead) ([0-9a-fA-F]+)")
# A node puts this before a script's own error, if that begins as a refusal does.
SCRIPT_ERROR = "SCRIPTERROR "
# A node of 0.4.0 does not. So a script is sent with a new number only after a node's very words.
WORDS_ON_NUMBER = re.compile(r"this ticket is (behind its client's|too old to have)|take a ticket's number from TIME")
NOT_RUN = "NOTRUN the script has not run"

# This script settles a write when it is sent under that write's ticket. It gets the write's receipt, or leaves a
# receipt of its own, after which the write cannot run.
STAND_IN = f"return redis.error_reply('{NOT_RUN}')"
# A node of 0.4.0 that runs no scripts leaves the second of these as that receipt.
SHUT_OUT = ("NOTRUN ", "ERR scripts are turned off")


class UncertainError(redis.RedisError):
    """The request may or may not have run."""


class State(enum.Enum):
    NEEDS_TRY = enum.auto()
    NEEDS_NEW_NUMBER = enum.auto()
    ANSWERED = enum.auto()
    GIVEN_UP = enum.auto()


PENDING_STATES = (State.NEEDS_TRY, State.NEEDS_NEW_NUMBER)


def text_of(word: Any) -> str:
    """Different bytes give different texts, or keys of two slots could pass for keys of one."""
    if type(word) is str:
        return word
    is_binary = isinstance(word, bytes | bytearray | memoryview)
    return bytes(word).decode(errors="surrogateescape") if is_binary else str(word)


def tag_of(key: Any) -> str:
    text = text_of(key)
    if "{" not in text:
        return text
    tag, closer, _ = text.partition("{")[2].partition("}")
    return tag if tag and closer else text


class Kind(NamedTuple):
    """What a command's name says of it."""

    name: str
    is_keyless: bool
    is_passable: bool
    is_script: bool
    has_many_keys: bool
    may_block: bool
    # The position of its first key, or 0 if its other words tell.
    key_position: int


@functools.lru_cache(maxsize=1024)
def kind_of(word: str) -> Kind:
    name = word.lower()
    is_script = bool(SCRIPT.fullmatch(name))
    is_stream_read = name.startswith("xread")
    has_moving_key = is_script or is_stream_read or name in ("blmpop", "bzmpop")
    return Kind(
        name,
        is_keyless=bool(KEYLESS.fullmatch(name)),
        is_passable=bool(PASSABLE.fullmatch(name)),
        is_script=is_script,
        has_many_keys=bool(MANY_KEYS.fullmatch(name)),
        may_block=is_stream_read or name in TIMEOUT_POSITIONS,
        key_position=0 if has_moving_key else 2 if KEY_IS_SECOND.fullmatch(name) else 1,
    )


def is_keyless(name: str, words: Sequence[Any]) -> bool:
    return len(words) < 2 or kind_of(name).is_keyless


def keys_of(kind: Kind, words: Sequence[Any]) -> dict[str, Any]:
    """The first key of a command that is not keyless, or one key of each tag if a gateway may divide it."""
    if kind.has_many_keys:
        return {tag_of(key): key for key in words[1 :: 2 if kind.name == "mset" else 1]}
    if kind.key_position:
        position = kind.key_position
    elif kind.name.startswith("xread"):
        position = streams_in(words) + 1
    else:
        position = 3 if len(words) > 3 and text_of(words[2]) != "0" else len(words)
    return {tag_of(words[position]): words[position]} if position < len(words) else {}


def streams_in(words: Sequence[Any]) -> int:
    start = 4 if text_of(words[0]).lower() == "xreadgroup" else 1
    return next((at for at in range(start, len(words)) if text_of(words[at]).lower() == "streams"), 0)


def blocking_time_of(name: str, words: Sequence[Any]) -> float:
    """For how many seconds the server may hold a command back."""
    try:
        if name in TIMEOUT_POSITIONS:
            return max(float(words[TIMEOUT_POSITIONS[name]]), 0) or math.inf
        if name.startswith("xread"):
            options = [text_of(word).lower() for word in words[: streams_in(words)]]
            return max(float(words[options.index("block") + 1]), 0) / 1000 or math.inf
    except (ValueError, TypeError):
        # It has no BLOCK, or the server will refuse it.
        pass
    return 0


def reply_text(error: BaseException) -> str | None:
    """What the server has sent, or None if the error is not a reply. redis-py strips the codes that it knows."""
    code = getattr(error, "status_code", None)
    if code is None:
        return str(error) if isinstance(error, redis.ResponseError) else None
    return str(error) if str(error).startswith(code) else f"{code} {error}"


class Call:
    """One command or one transaction, with all its tries."""

    # A deep pipeline makes many calls, so each stores only what differs from these.
    # A barrier may use any key: it is a command such as FLUSHALL, or a script that names no key.
    is_barrier = False
    is_flush = False
    is_message = False
    is_divided = False
    blocks_for: float = 0
    watches: Sequence["Call"] = ()
    cause: Exception | None = None
    deadline = math.inf
    slow_tries = 0
    # If it could not be sent again after a try that may have run, then that try must last.
    may_repeat = True
    # Likewise if a message follows this try on its connection.
    precedes_message = False
    is_stand_in_refused = False
    may_have_run = False
    # Whether the stand-in is sent in its place, and the NOSCRIPT that it is sent for, if that is why.
    is_settling = False
    missing_script: Exception | None = None
    # The given-up write that this call is only a stand-in for.
    left: "Call | None" = None
    # What a node has said of a number that it would not take.
    hint = 0
    is_ahead = False

    def __init__(self, words: Sequence[Any], queued: Sequence["Call"] = (), watches: Sequence["Call"] = ()) -> None:
        self.kind = kind = kind_of(text_of(words[0]))
        self.has_ticket = len(words) > 1 and not kind.is_keyless
        # One key of each tag.
        self.keys = keys_of(kind, words) if self.has_ticket else {}
        self.is_read = kind.name in READS or kind.name == "watch"
        self.state = State.NEEDS_TRY
        self.series: Any = None
        self.number = 0
        self.fence = 0
        self.ticket = ""
        if not self.keys:
            self.is_barrier = kind.name != "exec" and not kind.is_passable
            self.is_flush = kind.name.startswith("flush")
            self.is_message = kind.name.endswith("publish")
            self.watches = watches
            for part in (*queued, *watches):
                self.has_ticket |= part.has_ticket
                self.keys.update(part.keys)
                self.is_barrier |= part.is_barrier
        self.tags = ("",) if self.is_barrier and not self.has_ticket else tuple(self.keys)
        if kind.may_block and self.has_ticket:
            self.blocks_for = blocking_time_of(kind.name, words)
        if len(self.keys) > 1:
            self.is_divided = not self.is_read

    def stand_in(self, tag: str) -> "Call":
        """A call that shuts this given-up write out of the slot of one of its tags."""
        call = Call(("EVAL", STAND_IN, 1, self.keys[tag]))
        call.ticket = self.ticket
        call.left = self
        return call

    def shuts_out(self, left: "Call") -> bool:
        return self.left is left or (self.series is left.series and self.fence >= left.number)

    def must_await(self, earlier: "Call") -> bool:
        """Whether this must wait for the end of an earlier call on its keys, and cannot just be sent behind it.

        A read has no receipt, so its repeat would see a later write. A divided write cannot be settled.
        """
        return not self.is_read and (earlier.is_read or earlier.is_divided or self.is_divided)

    @property
    def phase(self) -> tuple[bool, ...]:
        """Nothing passes a barrier, in either direction. So neighbours are sent together only if this is equal."""
        return (self.has_ticket, self.is_read) if self.is_barrier else ()

    @property
    def follows_all(self) -> bool:
        """Whether it passes no earlier call of any tag: it may publish news of that call, or wait for its effects."""
        return not self.keys or bool(self.blocks_for) or (self.kind.is_script and not self.is_read)

    @property
    def may_write_any_key(self) -> bool:
        return self.has_ticket and not self.keys and not self.is_read

    @property
    def key(self) -> Any:
        return next(iter(self.keys.values()), None)

    @property
    def try_blocks_for(self) -> float:
        """For how many seconds one try may be held back. A slow request gets longer in each try."""
        if not (self.blocks_for or self.slow_tries):
            return 0
        if self.is_settling or not self.blocks_for:
            return TRY_TIMEOUT * ((1 << min(self.slow_tries, 3)) - 1)
        # A repeat of XREAD could miss entries.
        must_last = self.is_read or self.precedes_message or not self.may_repeat
        return LONGEST_WAIT if math.isinf(self.blocks_for) and not must_last else self.blocks_for

    @property
    def may_settle(self) -> bool:
        return len(self.keys) == 1 and not (self.is_read or self.is_barrier or self.is_stand_in_refused)

    @property
    def needs_settling(self) -> bool:
        return self.is_pending and self.may_have_run and self.may_settle

    @property
    def is_pending(self) -> bool:
        return self.state in PENDING_STATES

    @property
    def is_answered(self) -> bool:
        return self.state is State.ANSWERED

    def wrap(self, words: Sequence[Any]) -> Sequence[Any]:
        if not self.has_ticket:
            return words
        if self.is_settling:
            return ("ONCE", self.ticket, "EVAL", STAND_IN, 1, self.key)
        ticket = self.ticket
        for watch in self.watches:
            ticket += f".{watch.number:x}"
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
        number = WRONG_NUMBER.match(text)
        is_about_number = bool(number) or text.startswith("SUPERSEDED")
        if text.startswith("UNCERTAIN") and not number:
            self.failed(error, was_sent=True, is_passing=True)
        elif PASSING_REFUSAL.match(text):
            self._try_again_if(True)
        elif HANDED_ON_REFUSAL.match(text):
            self._try_again_if(self.may_have_run)
        elif self.left is not None or (self.kind.is_script and is_about_number and not WORDS_ON_NUMBER.search(text)):
            self._settle(State.ANSWERED)
        elif number:
            self.hint = int(number[2], 16)
            self.is_ahead = number[1] == "ERR ticket ahead"
            self.state = State.GIVEN_UP if self.may_have_run else State.NEEDS_NEW_NUMBER
        elif text.startswith(SHUT_OUT) and self.missing_script is not None:
            self.cause = self.missing_script
            self._settle(State.GIVEN_UP)
        elif text.startswith("SUPERSEDED") or (text.startswith(SHUT_OUT) and self.may_have_run):
            # The number is shut out, by a fence or by the stand-in. A try that had run would have left its receipt.
            self.hint = 0
            self.is_ahead = False
            self._settle(State.NEEDS_NEW_NUMBER)
        elif LASTING_REFUSAL.match(text):
            # If the user may run no scripts, the write itself is sent again.
            self._try_again_if(self.is_settling and self.missing_script is None)
            self.is_settling = False
            self.is_stand_in_refused = True
        elif text.startswith("NOSCRIPT") and self.kind.name.startswith("evalsha") and self.may_have_run:
            self.missing_script = error
            self.is_settling = True
            self._try_again_if(self.may_settle)
        else:
            self._settle(State.ANSWERED)

    def overtake(self) -> None:
        self.state = State.GIVEN_UP
        self.cause = redis.ResponseError("TRYAGAIN: nothing was changed, and a later command has run")

    def has_blocked(self, try_began_at: float) -> bool:
        return HAS_BLOCKED < time.monotonic() - try_began_at < self.blocks_for

    def note_wait(self, has_company: bool) -> None:
        """Its stage has blocked in good order. That is no failure, so the time begins anew.

        A node knows only of the pop that waits, and may forget the numbers of the other calls. So all are settled.
        """
        self.deadline = math.inf
        self.is_settling |= has_company and self.needs_settling

    def is_patient(self) -> bool:
        """Whether it has time for another try."""
        now = time.monotonic()
        if math.isinf(self.deadline):
            self.deadline = now + PATIENCE
        return now <= self.deadline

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
        if self.may_have_run or self.is_settling:
            self.may_have_run = self.is_settling = False
            self.missing_script = None

    def _try_again_if(self, is_worth_it: bool) -> None:
        is_safe = self.has_ticket or not self.may_have_run
        self.state = State.NEEDS_TRY if is_worth_it and is_safe else State.GIVEN_UP


def pause_after(round_number: int) -> float:
    return random.uniform(0.5, 1) * 0.005 * (1 << min(round_number, 6)) if round_number else 0
