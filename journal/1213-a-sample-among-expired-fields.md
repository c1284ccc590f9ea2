# 1213 A sample among expired fields

Subject: clients. Kind: bug. State: current.

`HRANDFIELD` draws its fields in slices if one turn cannot find them.

**Who found it.** A tester of commands (a model), as commands-3.

**How it showed.** After a death with no spare host, a million fields of a hash expired and one remained. `HRANDFIELD` ran out of time at every try.

**Cause.** A sample draws ranks until it has living fields, or lists the whole hash. A stand-in cannot write, so it never sweeps the expired fields away.

## The fix

If the meter stops the draw, a sliced scan fills a reservoir with the wanted number of names and 1,024 more. The request then runs again, and draws among those that still live. Taking the first living field after a random rank would not have been uniform, nor quicker for one field in a million.

**Tests.** `a_field_is_drawn_from_among_many_that_have_expired`.

**Cost.** Such a request loses one turn, and locks the hash as `HGETALL` does.
