# 3202 Four thousand real nodes

Subject: machines. State: open.

## The question

Phantoms have shown what a controller costs at 4,000 nodes, but they have no peers, no TLS and no etcd, and 400 real nodes fill three cores.
Do three controllers on etcd keep up with 4,000 real nodes and TLS, in calm, and when a host or a rack falls silent?
