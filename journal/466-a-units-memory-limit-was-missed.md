# 466 A unit's memory limit was missed

Subject: operating. Kind: bug. State: current.

`server` reads the limits of all its control groups.

**How it showed.** By reading. Under `MemoryMax=`, or in a container with cgroups v1, `stripewell server` would size its nodes for the whole machine, and the kernel would kill them as they filled.

**Cause.** It read only the limit at the root of cgroups v2, which is a container's.

**Fix.** It takes the lowest limit of its own groups, of either version, and of those above them. It costs nothing.

**Test.** `the_memory_limit_of_a_unit_or_of_its_slice_counts`, on a copy of the files' layout. No real unit was run.
