# 665 Keys called refused that dead holders served

Subject: operating. Kind: bug. State: current.

Those that the map calls dead count towards a lease.

**How it showed.** At 2+2 and 3+2 a firewall cut off m+1 holders of a stripe. A controller had written the deaths of all but one when the store was set back, and it became unsure of its map.
Its `status` called the stripe's keys refused, and offered `accept-loss`. The owner was serving them.

**Cause.** Such a controller [doubts closed ports](365-keys-called-refused-on-a-dead-nodes-word.md) if the unheard holders are enough for a lease. It left out those that the map calls dead. But they had never seen that map, and still granted leases.

**Fix.** Under a narrow code, a controller that is unsure of its map counts them too. The same faults showed no such claim at 4+2 or 3+1, where the rule is as it was.

**Cost.** If those holders have really died, their slots are only called doubtful until the controller is sure of its map.

**Test.** `status_calls_no_keys_refused_that_holders_which_the_map_calls_dead_may_serve`.
