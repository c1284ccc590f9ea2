# 5112 A call behind a long pop ended as uncertain

Subject: clients. Kind: bug. State: current.

After each wait of a pop, the calls that were sent with it are settled, and take new numbers.

**Found by** packages9-2. [4454](4454-a-write-behind-a-pop-outlived-its-ticket.md) had mended only writes, and only in Python.

**How it showed.** A write behind `BLPOP 0` got `UNCERTAIN forgotten` when the job took over two minutes. So did a second pop.

**Cause.** The pop's resending leaves the calls behind it in doubt, and their node has never seen them. So they could take no new number.

**Fix.** Go, Python and Jedis settle every pending call of the stage, the pop too. That try then has only stand-ins, which matters since valkey-go drops all of a pipeline's replies at a timeout. ioredis and Lettuce send no pop while such a stand-in is unanswered.

My first idea was to send the stand-ins at once, ahead of the pop's pause. But the connection is still closing then, so they fail, and the pop gets in first.

**Cost.** A stand-in for each such call in every 32 s. With ioredis and Lettuce, the client's other pops wait for that round trip.

**Test.** `the_calls_behind_a_pop_outlast_their_tickets`, in `clients/packages/tests/scenes.py`.
