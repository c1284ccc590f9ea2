# 1554 Nine more places where the documents disagreed

Subject: testing. Kind: bug. State: current.

Two of nine contradictions between the documents were bugs, six were mistakes of wording, and one is an open bug.

**Found by.** A reader who listed every promise (a model). [1178](1178-five-places-where-the-documents-disagreed.md) has five others.

|the documents said|evidence|verdict|
|---|---|---|
|Z4: a half-close is safe, or costs a long command its answer.|Real processes dropped a long write.|[Fixed](1550-a-long-write-of-a-half-closed-client.md). A read of over 3 s gets an error.|
|Z6: no cluster's stripes fall below their first number, or only a small cluster's do not.|Asked for 12 stripes at 2+1 after `--stripes 96`, twelve real nodes got 12, and four got 79.|"May not" meant "might not". The guide now names the condition.|
|Z7: a string takes 8 MiB, or 8,388,608 bits.|On real processes, `SETBIT` takes the offset 67,108,863 and refuses the next.|The reference was out of date.|
|Z8: every node restores 16 MiB, or a small one closes the client.|Real processes closed clients well within the limits.|[Fixed up to a twentieth of the node](1551-a-large-value-counted-twice.md). "Every node" was false.|
|Z9: a full tmpfs is no failure, but a restart on one is.|`a_full_tmpfs_refuses_growth_with_oom_and_all_is_kept_again_once_there_is_room`, `lanes_that_would_not_survive_a_restart_are_an_obstacle_and_a_warning`|Both hold. A lane that has spilled out of a full tmpfs has nowhere to outlive its process. `safe-to-stop` refuses then, and the promises said that such a restart counts, until [1602](1602-a-lane-waits-for-its-files.md) fixed it.|
|Z12: a join closes no connection, but one that ignores `ASK` is closed.|`go_redis_sees_no_error_in_planned_moves` and its five siblings|The promise links to that exception, without which the connection's writes would be dropped in silence. The guide's first sentence was too wide.|
|Z13: `WATCH` is never refused, or is refused like a write.|By reading, `ask_admission` passes every `WATCH`, whatever its library.|The first sentence is about `OVERLOADED` alone, and now says so.|
|Z14: getting a node replaced without the secret is a hole, but a burst can do it.|`known_bug_a_queue_that_forms_at_once_is_taken_for_silence`|Both are true. It is a bug of detection, and the definition of a hole stays as it is.|
|Z15: a flipped bit stops no node in a request under 256 KiB, or can in a read behind unsaved writes.|`known_bug_a_page_that_changes_after_a_large_request_has_verified_it_stops_no_node`|The changelog claimed too much, and was corrected.|

Z4, Z6, Z7 and Z8 were tried afresh on real processes. The others rest on the named tests and on reading.
