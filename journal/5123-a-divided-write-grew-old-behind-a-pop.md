# 5123 A divided write grew old behind a pop

Subject: clients. Kind: bug. State: current.

A write that no stand-in can settle is now numbered and sent once the pop before it has ended.

**Found by** bounds10-3.

**How it showed.** At a gateway, `BLPOP 0` and `MSET x y` gave `UNCERTAIN forgotten` when the job took 165 s, and only `x` was set.

**Cause.** [5112](5112-the-calls-behind-a-pop-are-settled.md) renews numbers by stand-ins, and a divided write has none. So one lane could forget its number while the other still took it.

**Fix.** It waits in the package. With ioredis and Lettuce that goes for a script that names no key too, and only at a gateway, where nothing can pass the pop anyway.

**Cost.** One round trip. At the nodes, such a script of ioredis or Lettuce can still end as uncertain behind a long pop.

**Test.** `a_write_that_cannot_be_settled_is_numbered_once_the_pop_before_it_has_ended`, in `clients/packages/tests/scenes.py`.
