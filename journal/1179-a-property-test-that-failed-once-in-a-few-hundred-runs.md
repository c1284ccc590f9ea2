# 1179 A property test that failed once in a few hundred runs

Subject: testing. Kind: bug. State: current.

The check of arbitrary input demanded one reply for `EXEC`, though Redis and Stripewell both send more if the transaction subscribes to several channels.

**Found by.** CI, which refused a whole batch of fixes for it.

**How it showed.** `any_input_is_withstood` draws 3,000 fresh cases in each run. One had `MULTI`, `PSUBSCRIBE a b` and `EXEC`. The reply is an array of one item, and the second confirmation follows it. Fifteen runs of 400,000 cases or more failed thirteen times, and always in this way.

**Cause.** The test was wrong. Redis 7.0, Redis 8 and Valkey 9.1 all count the array in the same way.

|option|verdict|
|---|---|
|Count the confirmations in the array, or refuse the command.|Either would differ from Redis, for programs that 0.2.0 serves.|
|Pin the test's seed.|That hides the next such case.|
|Allow exactly as many replies behind the array as there are further confirmations.|Chosen. Outside a transaction it is stricter than before, since the confirmations must be of one command.|

**The whole kind.** A test with fresh seeds that fails once in hundreds of runs passes every run by hand. So every property test was then run with 30,000 cases, or for seven minutes if that came first, and this one with 1.5 million. `PROPTEST_CASES` sets the number.

**Test.** `a_transaction_may_subscribe_to_several_channels_at_once`.
