# 4603 Fresh pages for a crowd of subscribers

Subject: clients. Kind: bug. State: current.

A turn's budget for delivering messages now counts the buffers that it allocates, and not only the bytes that it copies.

**Found** by the fuzzer. Seed 3 took a turn of 52 ms in two of twelve runs on a busy machine, where 50 are allowed. Both were in one attack, in which 3,000 clients with three subscriptions each get messages of 3 KB.

**Cause.** In such a turn of 46 ms, `perf` showed 84% in the kernel, mostly faulting pages in and giving them back. A turn delivers 8 MiB, but each subscriber's buffer grows by powers of two for its part, so the turn touches much more fresh memory than that.

|what is charged besides the message|longest turn of `long_messages_to_a_crowd_that_reads_stretch_no_turn`|the whole scene|
|---|---|---|
|nothing|14 to 17 ms|0.29 to 0.45 s|
|the backlog that a growing buffer copies|12 to 18 ms|0.30 to 0.41 s|
|**the new capacity of a growing buffer**|6 to 8 ms|0.31 to 0.50 s|

Each row is four runs on a busy machine. The second was a wrong guess: these clients read everything, so they have no backlog.

**Cost.** A large crowd gets its messages in more turns. Buffers that do not grow cost nothing more.

**Not shown.** That test is lighter than the attack, and passes without the change too. The attack has its long turns only in about half of the seed's runs, so four runs without one since the change prove little.
Seed 3 also has turns of 37 to 46 ms in other attacks on a busy machine, mostly of scripts that run for their 25 ms. One of 48 ms was over a third the kernel's work on other programs' packets, which this kernel charges to the running thread.
