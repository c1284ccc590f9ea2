"""Numbers a client's calls, and remembers those that it has given up. It does no I/O. See docs/tickets.md."""

import os
import secrets
import threading
import time
from collections import OrderedDict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from ._tickets import TRY_TIMEOUT, Call, State

CLOCK_LIFETIME = 60.0
# How many tags' given-up writes are remembered, and how many of each tag.
MOST_LEFT_TAGS = 10_000
MOST_LEFT_OF_TAG = 1_000


@dataclass
class Series:
    """The rising numbers of one id. A client begins a new series after a fork, or if its numbers must go back."""

    client: int = field(default_factory=lambda: secrets.randbits(64))
    last: int = 0
    given_up: int = 0
    # The numbers of the calls that have not ended, in rising order, and of those of them that a gateway may divide.
    waiting: OrderedDict[int, None] = field(default_factory=OrderedDict)
    divided: OrderedDict[int, None] = field(default_factory=OrderedDict)

    @property
    def fence(self) -> int:
        """It stays under each divided write, of which it could shut out one share after another has run."""
        return min(self.given_up, next(iter(self.divided)) - 1) if self.divided else self.given_up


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
        # The writes that were given up, and may yet take effect, by their tags.
        self._left: OrderedDict[str, list[Call]] = OrderedDict()
        self._process = os.getpid()

    def _own_lock(self) -> threading.Lock:
        # A child that kept its parent's id would get the replies to its parent's writes. No hook would tell of the
        # fork if it was made in C, as by uWSGI.
        if self._process != os.getpid():
            self._start_afresh()
        return self._lock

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

    def stand_ins_before(self, calls: Sequence[Call]) -> list[Call]:
        """The calls that must end first, to shut out each given-up write that these calls' own fences would miss."""
        if not self._left:
            return []
        with self._own_lock():
            writes = {(tag, bool(call.blocks_for)) for call in calls if not call.is_read for tag in call.tags}
            if any(call.may_write_any_key for call in calls):
                writes.update((tag, False) for tag in self._left)
            missed = {
                (tag, left): None
                for tag, has_own_series in writes
                for left in self._left.get(tag, ())
                if has_own_series or left.series is not self._series or left.number > self._series.fence
            }
        return [left.stand_in(tag) for tag, left in missed]

    def begin(self, calls: Iterable[Call]) -> None:
        with self._own_lock():
            for call in calls:
                if call.has_ticket and not call.ticket:
                    self._begin(call)

    def _begin(self, call: Call) -> None:
        series = self._series
        if call.blocks_for:
            series = self._spares.pop() if self._spares else Series()
        call.series = series
        call.number = series.last = max(series.last + 1, self._now())
        series.waiting[call.number] = None
        if call.is_divided:
            series.divided[call.number] = None
        call.fence = series.fence
        call.ticket = f"{series.client:x}.{call.number:x}.{next(iter(series.waiting)):x}.{call.fence:x}"

    def end(self, calls: Iterable[Call]) -> None:
        with self._own_lock():
            for call in calls:
                self._end(call)

    def _end(self, call: Call) -> None:
        if self._left and call.is_answered and not call.is_read:
            self._forget_shut_out(call)
        series = call.series
        if series is None:
            return
        del series.waiting[call.number]
        series.divided.pop(call.number, None)
        if call.blocks_for:
            self._spares.append(series)
        # A try may still be on its way, or waiting at a node, and must not undo a later write.
        if call.may_have_run and not call.is_read:
            series.given_up = max(series.given_up, call.number)
            for tag in call.keys:
                of_tag = self._left.setdefault(tag, [])
                of_tag.append(call)
                del of_tag[:-MOST_LEFT_OF_TAG]
            while len(self._left) > MOST_LEFT_TAGS:
                self._left.popitem(last=False)

    def _forget_shut_out(self, answered: Call) -> None:
        for tag in answered.keys.keys() & self._left.keys():
            self._left[tag] = [left for left in self._left[tag] if not answered.shuts_out(left)]
            if not self._left[tag]:
                del self._left[tag]

    def renumber(self, call: Call) -> None:
        with self._own_lock():
            self._end(call)
            if call.is_ahead and (call.blocks_for or call.series is self._series):
                self._series = Series()
                self._spares = []
                self._set_clock(call.hint)
            elif not call.is_ahead and call.hint > self._now():
                self._set_clock(call.hint)
            self._begin(call)
        call.state = State.NEEDS_TRY

    def _set_clock(self, micros: int) -> None:
        self._offset = micros - time.monotonic_ns() // 1000

    def _now(self) -> int:
        return self._offset + time.monotonic_ns() // 1000
