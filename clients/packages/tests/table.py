"""One package's player at the scripted servers.

A player reads lines of `CALLER MOVE ONE OTHER`, plays them concurrently, and answers each with `CALLER` and one of
`ok VALUE...`, `conflict`, `uncertain WHY` and `error WHY`. These are the moves of the scenes:

- `send COMMANDS MILLISECONDS` sends a command, or a pipeline. Commas part its words, and semicolons its commands. Its
  value is the replies, parted by `|`. An error is `!` and its text, and a reply that is no number or string is `*`.
  The caller gives up after the milliseconds, if they are not 0 and its library can. ioredis and Lettuce make
  asynchronous calls, and wait for the first of them at the command `AWAIT`, which the others leave out.
- `transact COMMANDS WATCHED` sends a transaction. Once the key is watched, the player reads it, and a key
  of another node.
- `aside KEY -` adds one to a key, by the library's less usual way to a client.
- `rotate - -` makes the user green, who was blue.

The variables of a scene's `settings` choose the options of its client: LOGIN, POOL_SIZE and TIMEOUT_SECONDS. With
PIPELINE, ioredis sends a pipeline too. With SPREAD, each node has many slots. Only ioredis's player knows TLS.
"""

import itertools
import os
import subprocess
import tempfile
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from scripted import LIMIT, Servers

LIBRARIES = ("go-redis", "valkey-go", "redis-py", "asyncio", "ioredis", "jedis", "lettuce")
PACKAGES = Path(__file__).resolve().parent.parent


@dataclass
class Scene:
    libraries: Sequence[str]
    modes: Sequence[str]
    settings: dict[str, str]


SCENES: dict[str, Scene] = {}
Play = Callable[["Table"], None]


def scene(only: Sequence[str] = LIBRARIES, at: str = "nodes gateway", **settings: str) -> Callable[[Play], Play]:
    """`only` is for a scene about something that the other libraries do not have."""

    def register(play: Play) -> Play:
        SCENES[play.__name__] = Scene(only, at.split(), settings)
        return play

    return register


def command_of(installed: Path, library: str) -> list[str | Path]:
    match library:
        case "go-redis" | "valkey-go":
            return [installed / "go/player"]
        case "redis-py" | "asyncio":
            return ["python3", PACKAGES / "python/tests/player.py"]
        case "ioredis":
            return ["node", PACKAGES / "ioredis/tests/player.js"]
    options = ["-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
    return ["java", *options, "--class-path", f"{installed}/java:{installed}/java/*", "Player"]


class Table:
    def __init__(self, installed: Path, library: str, mode: str, settings: dict[str, str]) -> None:
        self.servers = Servers(is_cluster=mode == "nodes", is_spread="SPREAD" in settings, has_tls="TLS" in settings)
        paths = {"PYTHONPATH": f"{installed}/python", "NODE_PATH": f"{installed}/ioredis/node_modules"}
        self._complaints = tempfile.TemporaryFile("w+")  # noqa: SIM115, since __exit__ closes it
        # The only seed is node 0, which owns the keys at first.
        self._player = subprocess.Popen(
            [*command_of(installed, library), library, mode, f"127.0.0.1:{self.servers.ports[0]}"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._complaints,
            text=True,
            env=os.environ | paths | settings,
        )
        self._callers = itertools.count()
        self._answers: dict[str, Future[str]] = {}
        threading.Thread(target=self._read_answers, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._player.kill()
        self._player.wait()
        self._complaints.close()

    def complaints(self) -> str:
        self._complaints.seek(0)
        return self._complaints.read()

    def _read_answers(self) -> None:
        assert self._player.stdout
        for line in self._player.stdout:
            caller, _, answer = line.strip().partition(" ")
            self._answers.pop(caller).set_result(answer)
        for waiting in list(self._answers.values()):
            waiting.set_exception(AssertionError("the player has ended"))

    def begin(self, move: str, one: str = "-", other: str = "0") -> Callable[[], str]:
        """Returns a function that waits for the answer. Spaces part the words of commands here."""
        assert self._player.stdin
        caller = str(next(self._callers))
        answer = self._answers[caller] = Future()
        print(caller, move, one.replace("; ", ";").replace(" ", ","), other, file=self._player.stdin, flush=True)
        return lambda: answer.result(LIMIT)

    def play(self, move: str, one: str = "-", other: str = "0") -> str:
        return self.begin(move, one, other)()

    def send(self, commands: str, milliseconds: int = 0) -> list[str]:
        answer = self.play("send", commands, str(milliseconds))
        assert answer.startswith("ok "), answer
        return answer.removeprefix("ok ").split("|")

    def warm_up(self) -> None:
        """Has the client read the map and the clock, and open a connection to the owner."""
        replies = self.send("SET warm up; DEL warm")
        assert replies == ["OK", "1"], replies
