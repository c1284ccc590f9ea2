# 2600 One rule for slow hosts

Subject: failures. State: current.

Peers count the deadlines that each host misses, and a host that keeps missing far more than its pod is put aside.
