"""Settings with which redis-py recovers quickly, and sends no write twice, without tickets. See docs/develop.md."""

import socket
import struct
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import redis
from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.retry import Retry

failed_nodes: set[tuple[str, int]] = set()


class UncertainError(redis.RedisError):
    """A request was sent and got no reply, so it may or may not have run."""


class SendOnce(redis.Connection):
    """Hides a lost reply from redis-py, which would send the request again. For TLS, derive from SSLConnection."""

    is_watching = False
    has_lost_watch = False
    is_subscriber = False

    def connect(self) -> None:
        # No request has been sent yet, so redis-py may try again.
        try:
            super().connect()  # type: ignore[no-untyped-call]
        except UncertainError as error:
            raise redis.ConnectionError(str(error)) from error

    def _connect(self) -> Any:
        # A close then discards a request that the network has yet to deliver, so that it cannot run late.
        link = super()._connect()  # type: ignore[no-untyped-call]
        link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        return link

    def disconnect(self, *args: Any, **kwargs: Any) -> None:
        self.has_lost_watch = self.is_watching
        super().disconnect(*args, **kwargs)  # type: ignore[no-untyped-call]

    def can_read(self, timeout: float = 0) -> bool:
        # The pool asks this as it lends the connection out. Its last user's watch is no concern of the next.
        self.is_watching = self.has_lost_watch = False
        return super().can_read(timeout)

    def send_packed_command(self, command: list[bytes], *args: Any, **kwargs: Any) -> None:
        # redis-py does not learn of a hidden failure, and so would send a transaction without its watch.
        name = command[0][:32].split(b"\r\n")[2]
        is_unchecked = self.has_lost_watch and name == b"MULTI"
        if name in (b"MULTI", b"UNWATCH"):
            self.is_watching = self.has_lost_watch = False
        if is_unchecked:
            raise redis.WatchError("the connection that had the watch has broken")
        # A subscriber sends no write, and redis-py must see its failures to subscribe again.
        self.is_subscriber = name.endswith(b"SUBSCRIBE") or (self.is_subscriber and name == b"PING")
        self.is_watching |= name == b"WATCH"
        with self.hiding_failures():
            super().send_packed_command(command, *args, **kwargs)  # type: ignore[no-untyped-call]

    def read_response(self, *args: Any, **kwargs: Any) -> Any:
        # After a hidden failure, a pipeline goes on to read its other replies.
        if not self.is_connected and not self.is_subscriber:
            raise UncertainError("UNCERTAIN the connection has broken")
        with self.hiding_failures():
            return super().read_response(*args, **kwargs)

    @contextmanager
    def hiding_failures(self) -> Iterator[None]:
        try:
            yield
        except redis.RedisError as error:
            # Their subclasses are replies, such as LOADING.
            if self.is_subscriber or type(error) not in (redis.ConnectionError, redis.TimeoutError):
                raise
            failed_nodes.add((self.host, self.port))
            raise UncertainError(f"UNCERTAIN {error}") from error


class SendOnceInCluster(SendOnce):
    def connect(self) -> None:
        # redis-py refreshes its map only after an error. So it hears of the failure before the next request is sent.
        if (self.host, self.port) in failed_nodes:
            failed_nodes.discard((self.host, self.port))
            raise redis.ConnectionError("this node has just lost a reply")
        super().connect()


def to_cluster(addresses: list[str]) -> RedisCluster:
    seeds = [address.rsplit(":", 1) for address in addresses]
    return RedisCluster(
        startup_nodes=[ClusterNode(host, int(port)) for host, port in seeds],
        connection_class=SendOnceInCluster,
        socket_timeout=1,
        socket_connect_timeout=1,
        retry=Retry(ConstantBackoff(0.1), 10),
        require_full_coverage=False,
        decode_responses=True,
    )


def to_gateway(address: str) -> redis.Redis:
    return redis.Redis.from_url(
        f"redis://{address}",
        connection_class=SendOnce,
        socket_timeout=5,
        retry=Retry(ConstantBackoff(0.1), 50),
        decode_responses=True,
    )
