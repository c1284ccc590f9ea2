# 5156 A gateway's idle clients kept their buffers

Subject: memory. Kind: bug. State: current.

**Found by** fronts8-13. 6,000 clients that had each run one watched transaction took 275 MiB, of which 46 were counted.

**Cause.** A client's socket and its own link kept five empty buffers of up to 16 KiB each.

**Fix.** Those are freed as soon as they are empty, if they have held over 2 KiB. A sweep of idle clients would have left the peak unbounded, and charging for them would have closed clients for nothing.

**Cost.** One more allocation for each such request or reply.

**Test.** `idle_clients_keep_no_buffers_of_their_last_transactions`.
