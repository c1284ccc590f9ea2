# 4600 A dropped reply does not compile

Subject: testing. State: current.

A test can no longer drop a reply by accident. It looks at the reply, requires that it is no error, or names the errors that it allows.

**Problem.** `RawClient::call` returns an error reply as `Ok`. A test ignored an `ASK` to its `LPUSH`, and waited a minute for the element (k141). About 130 other statements dropped a reply in the same way.

|option|verdict|
|---|---|
|`call` fails at an error.|It has some 770 uses. Those that expect an error inside `wait_for`, or test `is_err()`, would still compile and mean something else.|
|The lint `unused_results`.|It also fires for every `cluster.run(…)?`, which is checked already.|
|**`call` and `reply` return a `must_use` type, and `require` checks.**|Chosen. No use changes its meaning. Fourteen needed another type, and the compiler found 17 dropped replies that a search had missed.|

**What it does not catch.** `.map(drop)` and `_ =` still compile. One such use is left, in the crowd of `fronts.rs`, which is only load. `exchange` returns bytes, and an error within an array is not seen.

**Wrong guess.** That a `PUBLISH` behind a frozen parity is answered with a count. It gets `UNCERTAIN`, rightly, and its test now names that.
