# 4125 A gateway waited for ever on a frozen node

Subject: failures. Kind: bug. State: current.

A gateway gave a silent link up only once the map had dropped its node, and with no controller the map stands still.

**Found** by clients9-2: a pipeline had no reply in 40 s, even for a living node's key.

**Fix.** A timeout alone would be wrong, since a lock, a pause or an empty queue may hold a request for any time. So after 5 s of silence the node is asked for its map's version on another link, which nothing holds. If that too goes unanswered for 5 s, the link is given up, and its requests end as after any lost link.

**Cost.** A thread with a blocked client asks that client's node one question every 2 s. With no controller, a write to a node that pauses for over 25 s gets `UNCERTAIN`, where it used to wait.

**Test.** `only_a_node_that_answers_no_question_is_given_up`, `with_no_controller_a_gateway_gives_up_on_a_frozen_node`.
