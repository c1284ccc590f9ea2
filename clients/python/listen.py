"""Listens at a gateway until it has heard three messages."""

import itertools
import sys

import connect

subscriber = connect.to_gateway(sys.argv[1]).pubsub(ignore_subscribe_messages=True)
subscriber.subscribe("news")
assert len(list(itertools.islice(subscriber.listen(), 3))) == 3
