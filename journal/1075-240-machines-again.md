# 1075 Kestrel's layout on 240 machines, again

Subject: machines. State: open.

This run is to show whether 960 nodes on 240 machines hold Kestrel's load, a surge and faults.

## The questions

[One machine](1073-960-nodes-get-through.md) has shown 960 nodes at a 400th of the load, and [ten servers](1074-ten-servers-at-kestrels-rate.md) one pod at the whole rate. Neither has both, and [the last such run](133-real-size-and-240-machines.md) collapsed.

1. Do 240 servers of four nodes hold 4M reads and 1.2M writes a second, with every answer right? If their tunnels cannot carry that, what is the highest rate that holds?
2. Does a surge to twice that load end without a collapse?
3. What do a pause, two deaths and the start of a rolling restart cost under load, with three controllers that each hear 960 busy nodes?

The size is the question, so no smaller cluster will do. The loaders get machines of their own, since a tunnel that carried both a loader and a server was full at 1x.
