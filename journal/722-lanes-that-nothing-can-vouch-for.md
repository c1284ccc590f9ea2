# 722 Lanes that nothing can vouch for

Subject: failures. State: current. Replaces: 627.

If the nodes that have lost their memory could have gone on without the survivors, the survivors' lanes are served only on an operator's word.

## The problem

In entry 627 an owner is replaced, the store is set back, and every node that knew of the heir loses its memory. `accept-loss` then kept the old owner's lane, and served its stale keys.
A blackout that one node outlives leaves exactly the same traces, and there the lane is right. Only the operator knows whether the store was touched.

The vote does not end this. Its last resort lets the map go on when every member is accounted for, and it must, or no cluster could recover from a power cut. With a store that was set back, that makes a second successor of an old version.

## The rule

A stripe is **unverified** if both of these hold. A node has lost its memory if no process that is heard has its `vote_id`.

1. Over half of the votes have lost their memory. Otherwise every version that won has a witness, and the controller has the latest.
2. Those nodes had k of the stripe's places. Otherwise they could not have saved a write without a survivor, which would have the later map. An heir and the target of a move count for their place, and so does a former holder below a stand-in.

The first version that the last resort makes records such stripes in `unverified_stripes`, and halts them. Nothing else in them changes, so at most m places can grant a lease, and no key is served.
The mark goes when under k places are forgotten, as when nodes that were started with the wrong directory get the right one. Otherwise `accept-loss` and `restore --lost` list the lanes that are left, and refuse without `--unverified-keys keep` or `drop`. That flag is never read from the environment or a file.

## Options

|option|why not|
|---|---|
|Ask wherever k places are gone, as was first proposed.|It asks after any four deaths in one 4+2 stripe of a large cluster, though most votes can vouch for the map.|
|Ask whenever the last resort was used.|Three deaths among six nodes at 4+2 need the last resort, but exactly half of the votes could not have chosen a version.|
|Work it out when `accept-loss` runs, with nothing in the map.|The last resort has made new versions by then. Other stripes have been repaired, and the new voters are a majority that vouches for nothing.|
|Allow the last resort only under `accept-loss`.|Stripes that are in no doubt would wait for the operator too, unrepaired.|
|Trust a controller that has run all along.|It may have been paused or cut off while another changed the map.|

The first guess was that such a stripe is always short of k places, and so halts anyway. That is wrong at k = m+1. The target of a move and m holders are k places, and so are the source and the other m.
The planner would have cancelled the move and served the source's keys, with no `accept-loss` at all. So an unverified stripe is halted whatever is at hand, and keeps its move.

One more fault showed on the way. With no quorum a restarted survivor cannot join, so its lanes were listed as lost. The list now counts the nodes that wait to join.

And the first version listed the lanes of nodes that were unheard, but not yet missed, as unverified survivors. A `restore --lost` that was repeated kept within that early list, and was refused for good.
Only a run on real processes showed it (`the_lanes_of_nodes_that_have_yet_to_be_missed_are_not_listed_as_survivors`).

## What is left

The death of exactly half of the nodes may or may not need the word, since their counts of places can differ by one. Four of eight did in a run on real processes.

`--silent-nodes-are-stopped` is still the operator's word that those nodes will not come back. If half of the votes or more do, after the store was set back and everything else was lost, they are the cluster as far as anything can tell.

## Tests

`scripts/unverified.rs` of the controller has the rule, both choices for both commands, the move, and the cases that ask nothing.
In the simulator, the known bug is now `a_replaced_owner_is_not_trusted_if_the_store_and_all_other_nodes_forget_its_heir`.
`tests/real/unverified.rs` plays the history on real processes. `keep` gives the old value there, which shows that the lane was stale, and `drop` with `restore --lost` gives the new one.
