# 1210 Far expiries of fields are capped for Redis

Subject: formats. Kind: bug. State: current.

A field that expires after the year 10889 is given to Redis with the latest time that Redis takes.

**Who found it.** A tester of the operator's tools (a model), as tools-4.

**How it showed.** One field had an expiry of 2^48 ms or more. Redis 8.8 then refused the whole exported file.

**Cause.** Stripewell follows Valkey, which takes any time. Redis keeps a field's expiry in 48 bits. In a trial, its `RESTORE` took 2^48 − 1 and refused 2^48.

## The fix

Redis's form of a hash is written with no later time than that, in exports and on the live move's way back. The move's comparison takes later times for that one. Refusing such an expiry in `HPEXPIREAT` would have broken programs that work with Valkey and with 0.2.0, and left the fields that are stored already.

**Tests.** `a_field_is_given_to_redis_with_no_later_expiry_than_it_takes`.

**Cost.** None before the year 10889.
