"""Reads under a watch, carries on or starts afresh if that fails, and prints whether its transaction then ran."""

import contextlib
import sys

import connect
import redis

mode, reaction, address, other_key = sys.argv[1:]
client = connect.to_gateway(address) if mode == "--gateway" else connect.to_cluster([address])

with client.pipeline(transaction=True) as pipe:
    pipe.watch("key")
    for key in [other_key] if reaction == "--give-up" else [other_key, "key"]:
        with contextlib.suppress(connect.UncertainError):
            pipe.get(key)
    if reaction == "--give-up":
        pipe.reset()
    pipe.multi()
    pipe.set("key", "unchecked")
    try:
        print("It has run:", pipe.execute())
    except redis.RedisError as error:
        print("ERROR", repr(error))
