# 1217 A node returns the strings that it takes

Subject: clients. Kind: bug. State: current.

The limit on the reply to `GET` is never below the longest string that the node can be sent.

**Who found it.** The fixer of values (a model), from reading the limits.

**How it showed.** At `--memory 256MiB`, the limits let `SET` store 8 MiB and let no `GET` return it.

**Cause.** A string is written in slices, which may hold a twentieth of the node's memory. Its reply is written in one turn, which may hold a 64th.

## The fix

The reply of a lone command on one string may be as long as such a string. Raising the limit for all replies was tried first, and let `MGET` hold twice as much on a small node. Refusing the write would have broken programs that use a long bitmap in parts. Under 160 MiB, `APPEND` can still build a string that only `GETRANGE` returns.

**Tests.** `a_small_node_returns_the_longest_string_that_it_takes`.

**Cost.** On nodes of under 512 MiB, one reply can hold as much as a sliced reply always could.
