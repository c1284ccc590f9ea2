# 1930 A seed had lost the setting of events

Subject: testing. Kind: bug. State: current.

The simulator waited for an event that its cluster had rightly forgotten to announce, and now turns events on again.

**Found** by the simulator, as seed 99005101: `__keyevent@0__:append at node3 never gets message 901`.

**Cause.** The first guess was the broker. But the flags of events are in the map, and were set by its last version before the storm. By 4.6 s every node had ended with no state directory, and the store was set back by one version. The loss was accepted on that older map, so no node announced anything from then on. Promise 9 is about events that are announced. Nothing was left that could know of the setting.

**Fix**, in the simulator alone. Events are not owed from a map that does not descend from the last and has them off. The next audit turns them on again, as an operator would, and they are owed again. The runbook now says that settings can go back in this way.

**Test.** `events_are_owed_again_once_they_are_turned_back_on_after_the_loss_of_their_setting`, which fails as the seed did without the fix.
