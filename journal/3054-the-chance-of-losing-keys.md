# 3054 The chance of losing keys

Subject: map. State: current.

`cargo xtask odds` works out the chance of a loss from real maps, and [the guide](../docs/sizing.md#the-chance-of-losing-keys) advises 8+3 from about 200 servers.

## The problem

The guide said only that wider codes and more nodes make a loss likelier. A formula for random placement would be wrong here: stripes keep to pods and groups, so at 1,000 servers only one set of three servers in 5,000 shares a stripe.

## The method

The tool has `BootstrapConfig::first_map` form each cluster, and lists every set of m+1 hosts that share a stripe.

|question|method|what was not taken|
|---|---|---|
|Failures one by one|The number of those sets, times the rate at which the last of a set fails while the others are being rebuilt.|A simulation of years would never see a chance of 1e-9.|
|A burst|Each draw begins with one fatal set, and is weighed by the number that it has in the end. Plain draws are used where a burst has one fatal set or more on average.|100,000 plain draws would show a chance of 0.002% as two hits, or none.|
|Racks|Every choice of racks.||

A test compares the estimate with every possible burst on a real map of 30 hosts.

## The advice

Bursts dominate: at 240 servers and 6+2, one burst of three is worth 400 years of single failures. So the code matters through m, and hardly through the time of a rebuild.
8+3 takes 1.375 times the data, against 1.333. It cannot lose keys to three servers or three racks, and is 27 times safer against five servers at 240. It costs a third parity for each write, which was not measured here. That is why the default stays 6+2, whose speed is the one that has been measured.
There is no sharp size at which to change. About 200 servers is where a pod's worth of spare hosts is no concern, and where a fleet is assumed to have correlated failures at all.

## What the figures leave out

- Maps that have aged. A dead host's lanes are spread over its pod until it is replaced.
- Bursts that follow the pods, such as servers bought and joined together.
- Servers that come back with their memory, which lose nothing.
