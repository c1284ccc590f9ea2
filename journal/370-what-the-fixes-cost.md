# 370 What the fixes cost

Subject: testing. State: current.

CPU, memory and the time to fail over, beside d1f111d.

Each bug's entry has its own cost. This is their sum, from d1f111d to 5c183b82, on a quiet machine of 32 cores.

Ten nodes at 6+2 under `stripewell up`, with two million keys of `stripewell bench` and default flags. Each cell is the median of three runs, with their range. The two commits took turns.

||d1f111d|5c183b82|change|
|---|---|---|---|
|requests per CPU second of the nodes, no pipelining|35.2k (32.6k–36.8k)|31.7k (30.7k–33.5k)|−10%|
|the same, 16 deep|140k (138k–145k)|117k (114k–123k)|−16%|
|resident memory of the nodes, once loaded|3,033 MiB (3,029–3,034)|3,048 MiB (3,045–3,051)|+0.5%|
|longest outage of a key when two nodes are killed|78 ms (74–102)|110 ms (86–116)|+32 ms, and the ranges overlap|
|the same when one freezes|514 ms (458–524)|522 ms (521–555)|within the range|

Every answer was right. The outages are at 20,000 requests a second.

In instructions, by `cargo xtask counts`, a write takes its owner 8% to 21% more, and each parity 3% to 9% more. A write now reserves room first, is counted in its directory's clock, and checks its pages again as it commits.
Those counts are with `--no-verify-reads`, where a read takes up to 3% more. Reads now check their pages by default, which the table above includes.

## With the later fixes

The same, from d1f111d to d72ce5f9. Other tenants slowed the third run of each, and of d72ce5f9 far more, which is the low end of each range of requests.

||d1f111d|d72ce5f9|change|
|---|---|---|---|
|requests per CPU second of the nodes, no pipelining|34.1k (29.7k–38.0k)|30.6k (19.2k–31.3k)|−11%|
|the same, 16 deep|139k (129k–147k)|113k (81k–120k)|−19%|
|resident memory of the nodes, once loaded|3,032 MiB (3,031–3,034)|3,052 MiB (3,051–3,053)|+0.7%|
|longest outage of a key when two nodes are killed|96 ms (75–123)|128 ms (75–129)|+32 ms, and the ranges overlap|
|the same when one freezes|520 ms (510–521)|524 ms (450–524)|+4 ms, and the ranges overlap|

In instructions, a write now takes its owner 11% to 27% more than at d1f111d, and each parity 8% to 18% more. A read takes up to 10% more, before it checks its pages.
With a state directory, [the private copy of the checksums](332-old-files-under-a-living-node.md) takes 0.4% more memory besides.

## At bf5ad024

Reads now [verify their pages twice](505-a-page-that-changed-during-a-read.md). The script was written anew, and takes a run's slowest request for its outage, so compare only within this table.

||d1f111d|bf5ad024|change|
|---|---|---|---|
|requests per CPU second of the nodes, no pipelining|35.7k (34.4k–37.0k)|31.1k (29.8k–32.2k)|−13%|
|the same, 16 deep|137k (135k–139k)|109k (104k–113k)|−20%|
|resident memory of the nodes, once loaded|3,034 MiB (3,031–3,036)|3,047 MiB (3,047–3,050)|+0.4%|
|slowest request when two nodes are killed|83 ms (82–117)|82 ms (82–85)|within the range|
|the same when one freezes|528 ms (463–579)|526 ms (520–579)|within the range|

## At 3393b180

With [the vote of a narrow code](522-a-forgotten-move-and-a-narrow-code.md). The last row has seven nodes.

||d1f111d|3393b180|change|
|---|---|---|---|
|requests per CPU second of the nodes, no pipelining|32.5k (32.0k–33.4k)|28.9k (27.4k–31.3k)|−11%|
|the same, 16 deep|135k (132k–139k)|105k (99k–107k)|−22%|
|resident memory of the nodes, once loaded|3,033 MiB (3,033–3,038)|3,044 MiB (3,044–3,046)|+0.4%|
|slowest request when two nodes are killed|87 ms (79–108)|84 ms (76–90)|within the range|
|the same at 2+2|80 ms (76–87)|77 ms (77–227)|one run of three took 150 ms longer|

## At 8d1c0a83

||d1f111d|8d1c0a83|change|
|---|---|---|---|
|requests per CPU second of the nodes, no pipelining|35.8k (35.3k–38.1k)|31.8k (30.7k–32.0k)|−11%|
|the same, 16 deep|139k (137k–150k)|110k (108k–111k)|−20%|
|resident memory of the nodes, once loaded|3,038 MiB (3,037–3,041)|3,049 MiB (3,048–3,053)|+0.3%|
|slowest request when two nodes are killed|105 ms (73–124)|85 ms (80–102)|within the range|
|the same at 2+2|75 ms (74–77)|329 ms (308–333)|+254 ms, for [the vote's wait](594-a-node-that-voted-twice.md)|

These runs have no state directory. With one, [a parity's second hash](645-a-delta-of-an-old-log.md) adds up to 8% to its instructions for a write.

**The README's table and [the benchmarks](../docs/benchmarks.md) were measured before these fixes**, and name their commits.
