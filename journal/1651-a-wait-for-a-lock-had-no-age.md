# 1651 A wait for a lock had no age

Subject: clients. Kind: bug. State: current.

A close counts as a timeout if the first request has been stuck for 0.2 s, however lately the connection has sent anything.

**Found** by a tester of these fixes (a model), as third-clients-4. Release 0.2.0 has it too.

**How it showed.** A write waited for another client's lock, while its connection went on sending reads. The client closed after a second and wrote again. The first write then undid that.

**The cause.** Such a wait has no deadline, so its clock starts again at each try. Only the time of the last input was left to go by.

**The fix.** A connection notes when its first request began to wait for a lock or a pause, or to run in slices. A client whose replies are off cannot time out, so that time does not count against it.

**Test.** `a_long_pipeline_that_has_timed_out_at_its_node_undoes_nothing` now sends a request just before it closes.

The same tester found that a blocking pop *behind* such a write still took an element, if its client had closed within 0.2 s (third-clients-6). At a node, [1648](1648-a-close-hid-behind-a-waiting-pipeline.md)'s rule now covers the whole connection, and its test has a write first. A gateway takes so early a close for a half-close, and still pops. That is part of the known issue.
