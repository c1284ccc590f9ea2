# 1933 An event came late after its lane had returned

Subject: clients. Kind: bug. State: current.

An event is compared with the latest version that its slot has been announced in, whichever node did so.

**Found** by a tester of recorded histories (a model), as witness-1. A lane went from A to B and back, while B's link to the subscriber's node was down. The subscriber got B's event behind A's later one, and stayed connected.

**Cause.** [1327](1327-a-former-owners-events-came-behind-later-ones.md) kept the version of an announcer's first event. It saw only A, and so took B for the next owner. Two former owners' events were not compared with each other either.

**Fix.** It keeps the versions of the announcer's last event, and of the last of any other. To begin a new record at each version would be as safe. But a drain makes many versions, so that would close subscribers whose events were in order.

**Test.** `every_event_behind_a_later_one_of_its_key_is_late_however_its_slot_has_moved` tries every order of four events.

**Cost.** None.
