"""Keeps a repeat from running as another user than its first try, since a receipt belongs to its user."""

import contextlib
import threading
from collections.abc import Iterator, Sequence
from typing import Any

import redis

Credentials = tuple[str] | tuple[str, str]


class Logins:
    """The users of one client's connections. Once there have been two, no try's user is known."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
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
            return credentials

    def note(self, args: Sequence[Any]) -> None:
        """Notes an AUTH of the application's own, which changes the user of one connection and of no other."""
        if len(args) == 3 and args[0] == "AUTH":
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


def logins_of(options: dict[str, Any]) -> Logins:
    """The logins of the connections that these options make. The clients of one pool share them."""
    provider = options.get("credential_provider")
    if isinstance(provider, _Watched):
        return provider.logins
    logins = Logins()
    if provider is not None and not isinstance(provider, redis.credentials.StreamingCredentialProvider):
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
