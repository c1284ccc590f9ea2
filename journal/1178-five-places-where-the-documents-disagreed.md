# 1178 Five places where the documents disagreed

Subject: testing. Kind: bug. State: current.

Five contradictions between the guides were mistakes of wording, and two of the corrections narrow a sentence of the promises.

**Found by.** A reader who listed every promise (a model).

|the documents said|what holds|
|---|---|
|With no spare host a whole stripe refuses writes, or only its missing lane does.|Only the missing data lane does, unless a parity is missing. That is the stronger of the two.|
|"A pause of the node fails no request", but a stop can give `UNCERTAIN`.|The sentence and its test are about the limit of 25 ms. As a general promise it cannot be kept, since a long pause looks like a death.|
|Only expiry depends on the time of day, but `--until` goes by the hosts' clocks.|A restore to a time of day must depend on one.|
|Start the services in any order, or the controllers first.|The controllers first is always right.|
|A backup is the way back to 0.1.0, which refuses some.|[An export is](1174-the-documented-way-back-to-0-1-0-did-not-work.md).|

A checker of the changed tests (a model) flagged the second and third as weaker words, so the changelog names them.
