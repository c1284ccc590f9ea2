# 3604 A closed batch that lacked room

Subject: map. State: current. Kind: bug.

A reshape's target now waits only half a second for memory once its source is closed.

Seeds 1000000002205 and 1000000004868 held a write for over a second in a full cluster. A target waited 2 s for room, and a closure is cancelled after 1 s. So the controller never heard that room was lacking. It took the closure for one that needs more time, and after three of those doubled it.

|a full cluster changes from one stripe to four|longest closure before|now|
|---|---|---|
|nodes of 40 KiB|1.89 s|0.53 s|
|nodes of 100 KiB|2.24 s|0.62 s|

Each is one run in the simulator. A shorter wait for open sources too would give up copies that hold up nobody.
Room that comes later than half a second into a closure now costs that batch another try. That was not tried on real processes.
