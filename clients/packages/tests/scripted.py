"""Servers that keep tickets as docs/tickets.md says, and do to each request what a scene has planned for it.

They know only the commands that the scenes and the libraries' handshakes use. All keys are in one lane.
"""

import binascii
import contextlib
import hashlib
import io
import itertools
import socket
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

SUPERSEDED = "SUPERSEDED this ticket is behind its client's oldest or fence; nothing was changed"
# How long a scene waits for an event before it calls the package hung.
LIMIT = 100
SHA_DIGITS = 40
FAR = "{far}"

# Each command that has a key, with its flag and the position of its first key.
KEYED = {name: ("write", 1) for name in ("SET", "MSET", "MSETNX", "INCR", "DEL", "RPUSH", "BLPOP", "WATCH")}
KEYED |= {name: ("readonly", 1) for name in ("GET", "EXISTS")}
KEYED |= {"EVAL": ("movablekeys", 3), "EVALSHA": ("movablekeys", 3), "XREADGROUP": ("movablekeys", 5)}
UNKEYED = ("PUBLISH", "PING", "TIME", "FLUSHALL", "DBSIZE", "MULTI", "EXEC", "UNWATCH", "COMMAND", "CLUSTER", "AUTH")


class Error(str):
    pass


class Status(str):
    pass


OK = Status("OK")


def slot_of(key: str) -> int:
    tag = key.partition("{")[2].partition("}")[0]
    return binascii.crc_hqx((tag or key).encode(), 0) % 16384


# Each node keeps one slot, and so stays in the map. Every other slot belongs to the servers' `owner`.
KEPT_SLOTS = {slot_of(tag): node for node, tag in enumerate(["{near}", FAR, "{farther}"])}


def encode(reply: Any, protocol: int) -> str:
    match reply:
        case None:
            return "_\r\n" if protocol == 3 else "$-1\r\n"
        case Error() | Status():
            return f"{'-' if isinstance(reply, Error) else '+'}{reply}\r\n"
        case int():
            return f":{reply}\r\n"
        case str():
            return f"${len(reply)}\r\n{reply}\r\n"
        case dict():
            head = f"%{len(reply)}" if protocol == 3 else f"*{2 * len(reply)}"
            return f"{head}\r\n" + "".join(encode(part, protocol) for pair in reply.items() for part in pair)
    return f"*{len(reply)}\r\n" + "".join(encode(part, protocol) for part in reply)


def with_tls(plain: socket.socket) -> socket.socket:
    """These ciphers need no certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    context.set_ciphers("aNULL:@SECLEVEL=0")
    return context.wrap_socket(plain, server_side=True)


@dataclass(eq=False)
class Connection:
    node: int
    socket: socket.socket
    user: str = "default"
    protocol: int = 2
    is_silent: bool = False
    queued: "list[Request] | None" = None
    # The value of each watched key, by the number of its WATCH.
    watches: dict[int, tuple[str, Any]] = field(default_factory=dict)


@dataclass(eq=False)
class Request:
    connection: Connection
    words: list[str]
    ticket: list[int]
    queued: "list[Request]" = field(default_factory=list)

    @property
    def name(self) -> str:
        return self.words[0].upper()

    @property
    def key(self) -> str | None:
        keys = self.words[KEYED[self.name][1] :][:1] if self.name in KEYED else [it.key for it in self.queued]
        return next((key for key in keys if key), None)


class Broken(Exception):
    """Ends the connection of the request, with no reply."""


# What befalls a request. It returns the reply.
Fate = Callable[["Servers", Request], Any]


class Servers:
    """Three nodes, or one gateway."""

    def __init__(self, is_cluster: bool, is_spread: bool = False, has_tls: bool = False) -> None:
        self.is_cluster = is_cluster
        # If so, the slots of the `owner` are spread over the nodes.
        self._is_spread = is_spread
        self._has_tls = has_tls
        self.owner = 0
        self.keys: dict[str, Any] = {}
        self.messages: list[str] = []
        self.requests: list[Request] = []
        # These nodes read nothing, and these close every connection.
        self.frozen: set[int] = set()
        self.dead: set[int] = set()
        # These have left the map, and the `owner` has their slots.
        self.departed: set[int] = set()
        self.bytes_per_second = 0
        self.stand_in_error = ""
        self.changed = threading.Condition()
        self._plans: dict[str, list[Fate]] = {}
        self.scripts: dict[str, str] = {}
        self._receipts: dict[tuple[str, int, int], Any] = {}
        self._floors: dict[tuple[str, int], int] = {}
        self.ports = [self._listen(node) for node in range(3 if is_cluster else 1)]

    def plan(self, start: str, *fates: Fate) -> None:
        """The next requests of this name, or of this name and first argument, meet these fates in turn."""
        with self.changed:
            self._plans[start] = list(fates)

    def wait_until(self, condition: Callable[[], Any]) -> None:
        with self.changed:
            assert self.changed.wait_for(condition, LIMIT), "the awaited request has not come"

    def arrived(self, name: str) -> list[Request]:
        return [request for request in self.requests if request.name == name]

    def is_shut_out(self, request: Request) -> bool:
        return request.ticket[1] < self._floors.get((request.connection.user, request.ticket[0]), 0)

    def run(self, request: Request) -> Any:
        """Answers a request as a sound server does. A scene calls this to have a late request arrive."""
        with self.changed:
            if request.key and self.is_cluster and self.owner_of(request.key) != request.connection.node:
                return Error(f"MOVED {slot_of(request.key)} 127.0.0.1:{self.ports[self.owner_of(request.key)]}")
            if not (request.ticket and request.key) or request.name in ("GET", "EXISTS", "WATCH"):
                return self._execute(request)
            client, number, oldest, fence = request.ticket[:4]
            user = request.connection.user
            if (user, client, number) in self._receipts:
                return self._receipts[user, client, number]
            if self.is_shut_out(request):
                return Error(SUPERSEDED)
            if request.name == "EVALSHA" and request.words[1] not in self.scripts:
                return Error("NOSCRIPT No matching script. Please use EVAL.")
            self._floors[user, client] = max(self._floors.get((user, client), 0), oldest, fence + 1)
            self._receipts[user, client, number] = self._execute(request)
            return self._receipts[user, client, number]

    def owner_of(self, key: str) -> int:
        slot = slot_of(key)
        if not self._is_spread:
            return KEPT_SLOTS.get(slot, self.owner)
        return next(node for node, (first, last) in self._runs() if first <= slot <= last)

    def _listen(self, node: int) -> int:
        listener = socket.create_server(("127.0.0.1", 0))
        # A small buffer makes a client feel a frozen or slow server at once.
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)

        def accept() -> None:
            while True:
                connection = Connection(node, listener.accept()[0])
                threading.Thread(target=self._serve, args=[connection], daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        return int(listener.getsockname()[1])

    def _serve(self, connection: Connection) -> None:
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self._has_tls:
            connection.socket = with_tls(connection.socket)
        with connection.socket, connection.socket.makefile("rb") as stream, contextlib.suppress(Broken, OSError):
            while stream.peek(1):
                with self.changed:
                    self.changed.wait_for(lambda: connection.node not in self.frozen)
                if connection.node in self.dead:
                    return
                words = [self._read_word(stream) for _ in range(self._read_length(stream))]
                ticket = []
                if words[0].upper() == "ONCE":
                    ticket = [int(part, 16) for part in words[1].split(".")]
                    words = words[2:]
                reply = self._answer(Request(connection, words, ticket))
                if not connection.is_silent:
                    connection.socket.sendall(encode(reply, connection.protocol).encode())

    def _read_length(self, stream: io.BufferedReader) -> int:
        line = stream.readline()
        if not line.endswith(b"\n"):
            raise Broken
        return int(line[1:])

    def _read_word(self, stream: io.BufferedReader) -> str:
        length = self._read_length(stream) + 2
        word = bytearray()
        while len(word) < length:
            piece = stream.read(min(length - len(word), 1 << 16))
            if not piece:
                raise Broken
            word += piece
            if self.bytes_per_second:
                time.sleep(len(piece) / self.bytes_per_second)
        return word[:-2].decode()

    def _answer(self, request: Request) -> Any:
        connection = request.connection
        if connection.queued is not None and request.name != "EXEC":
            connection.queued.append(request)
            return Status("QUEUED")
        request.queued = connection.queued or []
        connection.queued = None
        with self.changed:
            self.requests.append(request)
            self.changed.notify_all()
            fates = self._plans.get(" ".join([request.name, *request.words[1:2]])) or self._plans.get(request.name)
            fate = fates.pop(0) if fates else Servers.run
        return fate(self, request)

    def _execute(self, request: Request) -> Any:
        keys, connection = self.keys, request.connection
        match [request.name, *request.words[1:]]:
            case ["GET", key]:
                return None if key not in keys else str(keys[key])
            case ["EXISTS", key]:
                return int(key in keys)
            case ["SET", key, _, "NX"] if key in keys:
                return None
            case ["SET", key, value, *_]:
                keys[key] = value
            case ["MSETNX", *pairs] if keys.keys() & pairs[::2]:
                return 0
            case ["MSET" | "MSETNX" as name, *pairs]:
                keys.update(zip(pairs[::2], pairs[1::2], strict=True))
                return 1 if name == "MSETNX" else OK
            case ["INCR", key] if isinstance(keys.get(key), str):
                return Error("ERR value is not an integer or out of range")
            case ["INCR", key]:
                keys[key] = keys.get(key, 0) + 1
                return keys[key]
            case ["DEL", key]:
                return int(keys.pop(key, None) is not None)
            case ["RPUSH", key, value]:
                keys.setdefault(key, []).append(value)
                return len(keys[key])
            case ["BLPOP", key, _]:
                return [key, keys[key].pop(0)] if keys.get(key) else None
            case ["XREADGROUP", *_]:
                return None
            case ["EVAL" | "EVALSHA", script, count, key, *rest]:
                return self._run_script(self.scripts.get(script, script), key, rest[max(int(count) - 1, 0) :])
            case ["FLUSHALL", *_]:
                keys.clear()
            case ["DBSIZE"]:
                return len(keys)
            case ["PUBLISH", _, message]:
                self.messages.append(message)
                return 1
            case ["WATCH", key]:
                connection.watches[request.ticket[1]] = (key, keys.get(key))
            case ["UNWATCH"]:
                connection.watches = {}
            case ["MULTI"]:
                connection.queued = []
            case ["EXEC"]:
                watches, connection.watches = connection.watches, {}
                if watches.keys() >= set(request.ticket[4:]) and all(keys.get(k) == v for k, v in watches.values()):
                    return [self._execute(queued) for queued in request.queued]
                return None
            case _:
                return self._describe(request)
        return OK

    def _run_script(self, script: str, key: str, arguments: list[str]) -> Any:
        """Any script but the stand-in adds one to its key. It then fails with its arguments, or returns null."""
        if len(script) == SHA_DIGITS:
            return Error("NOSCRIPT No matching script. Please use EVAL.")
        self.scripts[hashlib.sha1(script.encode()).hexdigest()] = script
        if "NOTRUN" in script:
            return Error(self.stand_in_error or script.split("'")[1])
        self.keys[key] = self.keys.get(key, 0) + 1
        return Error(" ".join(arguments)) if arguments else None

    def _describe(self, request: Request) -> Any:
        """Answers a handshake, or a question about the cluster."""
        connection = request.connection
        match [word.lower() for word in request.words]:
            case ["auth", user, _]:
                connection.user = user
            case ["auth", _]:
                connection.user = "default"
            case ["hello", protocol, *options]:
                connection.protocol = int(protocol)
                connection.user = options[1] if options[:1] == ["auth"] else connection.user
                mode = "cluster" if self.is_cluster else "standalone"
                about = {"server": "redis", "version": "7.0.15", "proto": connection.protocol, "id": 1, "mode": mode}
                return about | {"role": "master", "modules": []}
            case ["ping"]:
                return Status("PONG")
            case ["time"]:
                return [str(part) for part in divmod(time.time_ns() // 1000, 1_000_000)]
            case ["info", *_]:
                return "redis_version:7.0.15\r\nconnected_clients:1\r\nloading:0\r\nmaster_repl_offset:0\r\n"
            case ["command"]:
                table = KEYED | dict.fromkeys(UNKEYED, ("fast", 0))
                firsts = {name: int(position == 1) for name, (_, position) in table.items()}
                return [[it.lower(), -1, [Status(table[it][0])], *[firsts[it]] * 3, [], [], [], []] for it in table]
            case ["cluster", *_] if not self.is_cluster:
                return Error("ERR This instance has cluster support disabled")
            case ["cluster", "info"]:
                return "cluster_state:ok\r\n"
            case ["cluster", "slots"]:
                return [[*run, ["127.0.0.1", self.ports[node], f"{node:040}"]] for node, run in self._runs()]
            case ["cluster", "nodes"]:
                return "".join(self._line_of(node, connection) for node in {0, 1, 2} - self.departed)
            case ["client", "setinfo" | "setname" | "tracking", *_]:
                pass
            case _:
                return Error(f"ERR unknown command '{request.words[0]}'")
        return OK

    def _runs(self) -> list[tuple[int, tuple[int, int]]]:
        edges = itertools.pairwise([-1, *sorted(KEPT_SLOTS), 16384])
        owners = itertools.cycle(range(3) if self._is_spread else [self.owner])
        common = [(next(owners), (low + 1, high - 1)) for low, high in edges]
        kept = {slot: self.owner if node in self.departed else node for slot, node in KEPT_SLOTS.items()}
        return common + [(node, (slot, slot)) for slot, node in kept.items()]

    def _line_of(self, node: int, connection: Connection) -> str:
        flags = "myself,master" if node == connection.node else "master"
        slots = "".join(f" {first}-{last}" for owner, (first, last) in self._runs() if owner == node)
        return f"{node:040} 127.0.0.1:{self.ports[node]}@1 {flags} - 0 0 1 connected{slots}\n"


def lose_request(servers: Servers, request: Request) -> Any:
    raise Broken


def lose_reply(servers: Servers, request: Request) -> Any:
    servers.run(request)
    raise Broken


def fall_silent(servers: Servers, request: Request) -> Any:
    """The request does not run. Later ones of its connection do, but get no reply."""
    request.connection.is_silent = True


def refuse(text: str) -> Fate:
    return lambda servers, request: Error(text)


def move_to(node: int) -> Fate:
    def move(servers: Servers, request: Request) -> Any:
        servers.owner = node
        return servers.run(request)

    return move
