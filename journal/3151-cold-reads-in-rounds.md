# 3151 Cold reads in rounds

Subject: rebuilding. State: current.

A request that waits for a page sleeps until that page has come, and a lane's decodes for clients share packets.
