# 5114 A write ran twice after the application's own login

Subject: clients. Kind: bug. State: current.

Every package now notes each way to log in, and repeats no write in doubt after another user's.

**Found by** packages10-2, in redis-py and ioredis. Its scenes also failed in go-redis, valkey-go and Jedis.

**How it showed.** One `INCR` gave 2 after a lost reply.

**Cause.** A receipt belongs to its user. The packages missed `HELLO ... AUTH`, `AUTH` with a password alone or in a pipeline, or a login by another client of the pool. valkey-go and Jedis missed every login.

**Fix.** Each language has one function that names a command's user, and every command with no ticket passes it. Python keeps the logins with the pool.

**Cost.** None. A login as the usual user no longer stops Python's repeats.

**Test.** `nor_does_it_after_the_first_login`, and the five scenes after it, in `clients/packages/tests/scenes.py`.
