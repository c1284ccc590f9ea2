# 5158 Strangers took all of a gateway's files

Subject: clients. Kind: bug. State: current.

**Found by** fronts8-14. With a limit of 4,096 files and 4,200 silent connections, nobody could log in, and clients that had done so got `CLUSTERDOWN`.

**Cause.** The bound on strangers ignored the limit on files, and ordinary clients had no bound. Links need files from the same stock.

**Fix.** Clients get seven eighths of the files. Beyond that, a newcomer displaces the oldest connection that has not logged in, or else is refused as at a node. A smaller fixed bound on strangers would have closed the idle connections of pools, which look the same.

bounds10-1 then took all files with 2,200 blocked workers, each of which has a link of its own. Those links now count as clients' files, and a request that finds none gets an error. Shared links keep a sixteenth.

**Cost.** A gateway takes an eighth fewer clients under the same limit.

**Test.** `neither_strangers_nor_clients_take_the_files_that_links_need`.
