"""Uses Django's cache, django-redis and Flask-Session, which know of no cluster.

Usage: frameworks.py HOST:PORT, which is the address of a gateway.
"""

import sys

import django
import flask
import flask_session
import redis
from django.conf import settings
from django.core.cache import BaseCache, caches


def use_cache(cache: BaseCache) -> None:
    players = {f"player:{number}": {"level": number} for number in range(200)}
    assert not cache.set_many(players, timeout=600)
    assert cache.get_many([*players, "nobody"]) == players
    assert cache.add("visits", 1)
    assert not cache.add("visits", 5)
    assert cache.incr("visits") == 2
    assert cache.touch("visits", 600)
    cache.delete_many(list(players)[1:])
    assert list(cache.get_many(players)) == ["player:0"]
    cache.clear()
    assert cache.get_many(["player:0", "visits"]) == {}


def use_django(url: str) -> None:
    backends = {
        "default": "django.core.cache.backends.redis.RedisCache",
        "extended": "django_redis.cache.RedisCache",
    }
    settings.configure(CACHES={name: {"BACKEND": path, "LOCATION": url} for name, path in backends.items()})
    django.setup()
    for name in backends:
        use_cache(caches[name])

    cache = caches["extended"]
    rooms = {f"room:{number}": number for number in range(300)}
    cache.set_many({**rooms, "lobby": 0})
    assert sorted(cache.iter_keys("room:*")) == sorted(cache.keys("room:*")) == sorted(rooms)
    with cache.lock("cleaning"):
        assert cache.delete_pattern("room:*") == len(rooms)
    assert cache.keys("*") == ["lobby"]


def use_flask(url: str) -> None:
    application = flask.Flask(__name__)
    application.config.update(SESSION_TYPE="redis", SESSION_REDIS=redis.Redis.from_url(url))
    flask_session.Session(application)

    def visit() -> str:
        flask.session["visits"] = flask.session.get("visits", 0) + 1
        return str(flask.session["visits"])

    application.add_url_rule("/", view_func=visit)
    for _ in range(20):
        browser = application.test_client()
        assert [browser.get("/").text for _ in range(3)] == ["1", "2", "3"]


if __name__ == "__main__":
    use_django(f"redis://{sys.argv[1]}")
    use_flask(f"redis://{sys.argv[1]}")
