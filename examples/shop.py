"""A login session that expires, and a purchase that cannot duplicate an item.

    pip install redis
    python3 examples/shop.py [HOST:PORT]
"""

import secrets
import sys

from redis.cluster import RedisCluster

SESSION_SECONDS = 30 * 60
RECEIPT_SECONDS = 24 * 60 * 60

# A script is all or nothing, whatever fails. But a client whose reply is lost sends it again, so
# it leaves a receipt, and a second run only repeats the first one's answer.
PURCHASE = """
local gold, inventory, receipt = KEYS[1], KEYS[2], KEYS[3]
local item, price, receipt_seconds = ARGV[1], tonumber(ARGV[2]), ARGV[3]

local answer = redis.call('GET', receipt)
if answer then return answer end

if tonumber(redis.call('GET', gold) or 0) < price then
    answer = 'not enough gold'
else
    redis.call('DECRBY', gold, price)
    redis.call('HINCRBY', inventory, item, 1)
    answer = 'bought'
end
redis.call('SET', receipt, answer, 'EX', receipt_seconds)
return answer
"""

address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7000"
store = RedisCluster.from_url(f"redis://{address}", socket_timeout=2, decode_responses=True)


def log_in(player):
    token = secrets.token_hex(16)
    store.set(f"session:{token}", player, ex=SESSION_SECONDS)
    return token


def player_of(token):
    """Each use renews the session."""
    player = store.getex(f"session:{token}", ex=SESSION_SECONDS)
    if player is None:
        raise PermissionError("the session has expired")
    return player


def buy(token, order, item, price):
    # The braces put all of a player's keys in one slot, as a script requires.
    tag = "{" + player_of(token) + "}"
    keys = [f"{tag}:gold", f"{tag}:inventory", f"{tag}:receipt:{order}"]
    return store.eval(PURCHASE, len(keys), *keys, item, price, RECEIPT_SECONDS)


store.set("{ada}:gold", 100)
store.delete("{ada}:inventory")
token = log_in("ada")
print(f"ada is logged in for {round(store.ttl(f'session:{token}') / 60)} minutes")

order = secrets.token_hex(8)
print("a sword for 60:", buy(token, order, "sword", 60))
print("the same order, sent again:", buy(token, order, "sword", 60))
print("a second sword:", buy(token, secrets.token_hex(8), "sword", 60))
print("ada has", store.get("{ada}:gold"), "gold and", store.hgetall("{ada}:inventory"))
