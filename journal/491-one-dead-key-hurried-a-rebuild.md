# 491 One dead key hurried a rebuild

Subject: memory. Kind: bug. State: current.

Bulky keys count once a hundredth of the lane is due.

**How it showed.** A lane had 800 values of 50 KB with expiries, and one was due. Its rebuild ignored `repair-rate`. In a cache of large values, nearly every rebuild would.

**Cause.** An heir counts all [bulky keys](451-bulky-keys.md) as dead from the time in the header, which was that of the first.

**Fix.** The owner writes the time by which a hundredth of the lane is due. The audit allows for that ([465](465-a-review-of-the-changed-tests.md#the-audit-of-bulky-keys)).

**Cost.** Up to 1% of a lane can be dead and not counted. Each step of maintenance goes over that many listed keys.

**What is left.** A rebuild is still hurried when 1% is due, though memory needs it only from about 4%. It also is once a bulky key that was written to the heir is due. Both only make it faster.

**Test.** `bulky_keys_count_as_expired_only_once_a_hundredth_of_the_lane_may_be`.
