"""Keeps a repeat from running as another user than its first try, since a receipt belongs to its user."""

import contextlib
import threading
import weakref
from collections.abc import Iterator, Sequence
from typing import Any

import redis

from ._tickets import text_of

Credentials = tuple[str] | tuple[str, str]


class Logins:
    """The users of one client's connections. Once there have been two, no try's user is known."""

    def __init__(self, user: str | None = None) -> None:
        """The user is that of a new connection, if no provider chooses it."""
        self._lock = threading.Lock()
        self._user = user
        self._latest: Credentials | None = None
        self._has_changed = False
        self._repeating = 0

    def admit(self, credentials: Credentials) -> Credentials:
        """The credentials to log in with. A new user waits until the repeats that are under way have ended."""
        with self._lock:
            if self._latest is not None and self._latest[:-1] != credentials[:-1]:
                if self._repeating:
                    return self._latest
                self._has_changed = True
            self._latest = credentials
            self._user = credentials[0] if len(credentials) == 2 else "default"
            return credentials

    def note(self, args: Sequence[Any]) -> None:
        """Notes a login of the application's own, which changes the user of one connection and of no other."""
        user = user_of(args)
        if user is not None and user != self._user:
            self._has_changed = True

    @property
    def has_changed(self) -> bool:
        return self._has_changed

    @contextlib.contextmanager
    def repeating(self) -> Iterator[bool]:
        """Tells whether a write that may have run can be sent again."""
        with self._lock:
            self._repeating += 1
        try:
            yield not self._has_changed
        finally:
            with self._lock:
                self._repeating -= 1


def user_of(args: Sequence[Any]) -> str | None:
    """The user that a command logs in as, or None if it is no login."""
    words = (*text_of(args[0]).split(), *args[1:])
    name = words[0].lower()
    if name == "auth":
        return text_of(words[1]) if len(words) == 3 else "default"
    if name == "hello":
        users = (words[at + 1] for at in range(2, len(words) - 2) if text_of(words[at]).lower() == "auth")
        return next(map(text_of, users), None)
    return None


_LOGINS_OF_POOLS: "weakref.WeakKeyDictionary[Any, Logins]" = weakref.WeakKeyDictionary()


def logins_of_pool(pool: Any) -> Logins:
    """The clients of one pool share its connections, and so their logins."""
    return _LOGINS_OF_POOLS.setdefault(pool, logins_of(pool.connection_kwargs))


def logins_of(options: dict[str, Any]) -> Logins:
    """The logins of the connections that these options make."""
    provider = options.get("credential_provider")
    if provider is None:
        return Logins(options.get("username") or "default")
    if isinstance(provider, _Watched):
        return provider.logins
    logins = Logins()
    if not isinstance(provider, redis.credentials.StreamingCredentialProvider):
        options["credential_provider"] = _Watched(provider, logins)
    return logins


class _Watched(redis.CredentialProvider):
    def __init__(self, provider: redis.CredentialProvider, logins: Logins) -> None:
        self._provider = provider
        self.logins = logins

    def get_credentials(self) -> Credentials:
        return self.logins.admit(self._provider.get_credentials())

    async def get_credentials_async(self) -> Credentials:
        return self.logins.admit(await self._provider.get_credentials_async())
