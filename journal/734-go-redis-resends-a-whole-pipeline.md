# 734 go-redis resends a whole pipeline

Subject: clients. Kind: bug. State: current.

The first reply of a go-redis pipeline has a colon after `TRYAGAIN`, `CLUSTERDOWN`, `NOREPLICAS` or `LOADING`, so that go-redis does not send the applied writes again.

**The problem.** A separate check saw go-redis double 21 increments in a rolling update, though no reply was lost. If a pipeline's first reply starts with one of those codes and a space, go-redis sends all of that node's commands again, up to three times.
In Redis such an error mostly covers the node. Here it covers one lane, and the other lanes have applied their writes.

|option|verdict|
|---|---|
|Refuse the rest of the pipeline too.|One lane's failure would spread to healthy ones. And it is incomplete: a first read becomes `TRYAGAIN` if its lane fails while the reply is held, when the later writes have run.|
|Other codes for all clients|Single commands would lose the retries that help them.|
|A colon after the code, only there|Chosen. The application still finds the code at the start. The first command fails as any other of the pipeline does.|

The node knows go-redis by `CLIENT SETINFO`, so `DisableIdentity` must stay off. That costs one look-up for each pipeline.

**Test.** `go_redis_finds_no_error_to_retry_at_the_head_of_a_pipeline`. The held read has no test.
