# 1354 `LOADING` speaks for a whole node

Subject: clients. Kind: bug. State: current.

A slot that is being restored or flushed answers `TRYAGAIN`, since libraries take `LOADING` to mean that the node has run nothing.

**Found** by a tester of stock clients (a model), as clients-3.

**How it showed.** During `restore --replace`, pipelines of redis-py counted up to 118 keys twice, and raised no error.

**The cause.** A node answered `LOADING` for one lane while it served others. redis-py treats that error as a failure of the connection, and sends every command of the pipeline again.

**The fix.** Those lanes answer `TRYAGAIN`, which in Redis too is about one request. An import closes every lane, and keeps `LOADING`, by which applications turn between the two stores. If it closes in the middle of a pipeline, the rest of that pipeline gets `TRYAGAIN`.

A code of our own would be as safe, but no library would wait out a short restore by itself.

**Cost.** A program that looks for `LOADING` during a restore must look for `TRYAGAIN`. The guide has always given both the same advice.

**Tests.** `a_restore_outlasts_its_command_and_a_node_and_serves_no_slot_meanwhile` and `a_cancelled_restore_keeps_the_keys_of_the_lanes_that_it_has_not_begun_to_write`.
