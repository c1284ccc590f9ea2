# 592 A stand-in that was never rebuilt

Subject: rebuilding. Kind: bug. State: current.

A new parity's retries took the bandwidth of the rebuild that it waited for.

**How it showed.** Seed 9503686 ended with a 2+3 stripe that was never repaired. It had a stand-in and a new parity, and neither was ever whole. Three whole lanes remained, so nothing was lost.
A script shows the same at 4+2 and 6+2, with no spare host, a parity's node restarted empty, and a low `repair-rate`.

**Cause.** The map never calls a stand-in whole, so a fill begins at once, and learns from the replies which pages the stand-in lacks. It then asked every data lane for its whole window again, once a tick.
An owner answered those requests before any for snapshots. If a window took it longer than a tick, for its link or for the rate limit, it never sent the snapshots that the stand-in's decodes waited for.

Beside a stand-in that is only a cache, the fill never ends, and it starved the repairs of the nodes' other stripes in the same way.

**Fix.** A fill that has found a page absent asks only for that page, once a tick, until the lane has it. An owner sends snapshots before pages.
The first alone left the rebuild up to four times slower, since each page that came let a whole window go ahead of it. The second alone left the other stripes starved.

**Cost.** A fill that has waited goes on one round trip later. Its probes bypass the rate limit: one message with no page to and from each data lane a tick. No message has changed its format.

**Tests.** `a_new_parity_leaves_the_bandwidth_to_the_stand_in_that_it_waits_for` and `a_new_parity_that_waits_for_a_stand_in_holds_up_no_other_stripe` fail without the fix. The seed passes with either half.
