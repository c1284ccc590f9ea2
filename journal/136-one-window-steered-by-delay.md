# 136 One window of background pages, steered by delay

**Problem.** Each link had its own window of background pages, so their sum queued at the host's card, ahead of every cold read ([129](129-the-first-second.md)).

**Decision.** Every background page is asked for, so one window at the node that asks bounds both its own link and its sources'. It is steered by the delay of pings, as in LEDBAT.
