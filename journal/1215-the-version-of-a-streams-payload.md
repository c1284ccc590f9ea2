# 1215 The version of a stream's payload

Subject: formats. Kind: bug. State: replaced by 1553.

`DUMP` of a stream still takes the oldest version that loses nothing, and the reference now says which that is.

**Who found it.** A tester of commands (a model), as commands-5.

**How it showed.** Redis 7.0 refused the `DUMP` of a queue whose consumer had polled and found nothing. The reference said that every Redis since 5.0 restores a payload.

**Cause.** Only the format of Redis 7.2 has a consumer's time of last activity, and only that of 7.0 has a stream's counts. The sentence in the reference did not cover streams.

## The fix

The sentence is corrected, and the code is not changed. Writing an older format was weighed: `DUMP` and `RESTORE` would then lose those values between two Stripewell clusters, and towards Valkey, where 0.2.0 keeps them. A payload cannot know its reader, and a refusal is better than a silent change.

**Tests.** None is new, since no code has changed.

**Cost.** Such a queue still cannot be moved to Redis 7.0 by `DUMP`.
