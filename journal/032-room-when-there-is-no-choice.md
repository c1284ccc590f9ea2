# 032 Room when there is no choice

Subject: map. State: current.

In a narrow pod, each node bounds its parities so that a lost host's lanes will fit.

**Problem.** A full cluster of eight at 4+2, with a few big hash tags, lost two nodes. Three stripes then found no room, and refused
writes for good. The pod had room enough. But with k+m hosts each must hold a lane of every stripe, so a lost lane has one
place to go, and the room was elsewhere.

| option | verdict |
|---|---|
| Make room by moving lanes | With no host to spare, no lane can move. |
| Let no lane outgrow an even share | Sure, but a hash tag would meet `OOM` at 0.6 MiB on a node of 128. |
| **Bound each node's parity lanes together** | Chosen. |

A host may have to take the longest lane of every stripe, and a parity is as long as that. So if each node keeps its parities within
their stripes' share of one host's room, the longest lanes of all stripes fit on any one host. Each node can see to that alone, as it
grants room. Each host beyond k+m+2 adds as much again, which is a rule of thumb and no proof: there a lane has a choice of places, and
the older bound on one lane's length does the work.

**The price** falls on skewed data in narrow pods. That cluster now fills at about 450,000 requests of the independent check,
against 702,000. With evenly spread keys it took 736,000, against 720,000.

**Wrong guess.** That the argument was the whole of it. The second run of the test still left a stripe short. A data lane kept the room
that it had set aside even when its parities refused as much, so a hundred lanes each held more than the bound allowed for. A lane that
is refused now gives that back, and the bound leaves a twentieth of slack.
