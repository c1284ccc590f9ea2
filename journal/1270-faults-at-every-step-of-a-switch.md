# 1270 Faults at every step of a switch

Subject: testing. State: current.

Seeded tests strike a real source at each request of both switches, and a model of its servers checks who is taken for the master.

**Problem.** The worst bugs of the live move each took one ordinary fault of the source at one step of a command. The tests killed only the command, and at moments that a timer chose.

|option||
|---|---|
|Run both commands against a modelled source in the simulator.|Fast and exact. But [1251](1251-a-saved-fence-and-the-append-only-file.md) and [1259](1259-a-fence-ends-waiting-clients.md) came from what real servers do, and a model would have had our own wrong beliefs.|
|Put a relay before a real master, hold the command's n-th request, and strike.|Chosen for the steps. A seed takes a few seconds, and fixes the step and the fault but not the timing.|
|Model only the servers' roles.|Chosen for `import::Survey`, where a bug takes a long series of faults.|

The faults are a restart of the master, a failover after which the old master returns, a restart of the replica, broken connections, and the death of the command with the master. All 300 seeds passed for each switch, spread over Redis 7.0, Redis 8.8 and Valkey 9.1, with and without an append-only file. CI plays eight.

Writing the model showed two holes in the first survey. A server that started as a master from a replica's old file passed for an heir. And a master that had restarted was accepted while the master that it had once replaced was silent.

**Left.** The seeds have one fault each, and no cluster. The model elects a new master only when the old one is down, so it does not cover a Sentinel that sees another network than we do.

**Tests.** `a_cut_over_loses_nothing_at_whatever_step_the_source_fails`, `going_back_loses_nothing_at_whatever_step_the_source_fails`, `the_servers_agree_only_on_the_real_master_and_no_doubtful_one_inherits_a_copy`.
