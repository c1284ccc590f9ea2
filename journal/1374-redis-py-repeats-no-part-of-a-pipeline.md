# 1374 redis-py repeats no part of a pipeline

Subject: clients. Kind: bug. State: current. Replaces: 1369.

A `TRYAGAIN` gets a colon if more of its pipeline may follow, so that redis-py hands it to the application and reorders nothing.

**Found** by a tester of the fixes for stock clients (a model), as mended-clients-6.

**How it showed.** A pipeline of 200 `RPUSH`es met the end of a restore, raised nothing, and left its list out of order. [1369](1369-a-refusal-holds-for-the-later-pieces.md) made that rarer, and a starved client still had it once in 20 restores.

**The cause.** redis-py sends the commands that got `TRYAGAIN` again after the rest of the pipeline. 1369 refused that rest too, but had to guess by a timer where the pipeline ended.

**The fix.** Nothing is reordered if nothing is sent again. With a colon after its code, redis-py does not know the error, as [go-redis does not](1358-the-first-reply-of-a-go-redis-pipeline.md). The application sees which commands were refused. The plain code is kept where nothing can follow: for `EXEC`, and for the last request of under 4 KiB of input, since redis-py ends no piece so early. The timer and its table are gone.

To refuse the slot until the first refused command has come again needs no timer either. But equal commands cannot be told apart, and a program that gives up would leave its connection refused for good.

**Cost.** Such a pipeline now shows a refusal that the library's 0.4 s of retries might have hidden. So does a single request of over 4 KiB.

**Test.** `redis_py_is_asked_to_repeat_no_request_that_its_pipeline_may_overtake`.
