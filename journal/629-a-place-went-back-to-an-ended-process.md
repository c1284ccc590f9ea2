# 629 A place went back to an ended process

Subject: failures. Kind: bug. State: open.

Open: a narrow stripe can have two places on a host.

**How it showed.** In seed 11109983 the map gave two places of a 2+2 stripe to one host. Nothing was lost by it.

**Cause.** The host had lost its power, and its next process had been given another place, as [414](414-layers-that-kept-idle-hosts-from-a-narrow-stripe.md) allows. A controller that had not yet missed the old process called it up again, and gave it its parity back.

**Open.** To refuse such a return unless the stripe needs it was tried, and changed nothing: by what that controller knew, it did.
To refuse it even then made the seed pass, and was undone. If the old process does live, its pages may be the only ones that can save the stripe, which would stay halted beside them.
As it is, `status` shows the stripe as crowded, and counts its slack in hosts.

**Test.** `known_bug_an_ended_process_is_given_its_place_back_beside_its_successor` runs the seed with the store slower by 0 to 99 µs. About one such run in 15 shows the bug.
