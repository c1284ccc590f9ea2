# 4902 Two owners' messages crossed

Subject: clients. Kind: bug. State: current.

A subscriber is closed in place of getting a former owner's message behind one of the next owner's.

**Found by** two recorded checks ([4700](4700-what-the-fixes-of-0-4-0-leave-open.md)). A subscriber heard two scripts' counts of one key in reverse, after hosts had been cut off.

**Cause.** The first script's message waited in a stalled link, and its client was answered once witnesses knew. The slot then failed over, and the next owner's message went ahead. Witnesses report a gap only after 3 s of silence, so a shorter cut closed nobody. [1327](1327-a-former-owners-events-came-behind-later-ones.md) had mended just this for events of keys, and not for what scripts and transactions publish.

**Fix.** A message of a write carries its slot and the version of its node's map, and is judged as events are. It counts for all keys of its slot, since nothing says which it tells of. A former owner that was the channel's home too sends its last messages to all members, as it does with events, so that a planned move does not cross them.

**Cost.** One more field in `Deliver`, and a second table of up to 0.7 MiB. Nodes of 0.4.0 neither send nor read the field.

**Test.** `no_message_of_a_former_owner_s_script_is_delivered_behind_one_of_the_next_owner_s`. The simulator's client now also requires each subscription to hear a counter's values in rising order.
