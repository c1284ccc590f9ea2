# 1405 A reshape passes dictionaries on

Subject: memory. Kind: bug. State: current.

A source lane sends its dictionary ahead of its keys, so that targets compress what they are sent.

**Found by** a tester of reshapes (a model), as reshape-2.

**How it showed.** With values that compress to 0.03 of their size, `set code` took the fullest node from 9% to 39%, and once to 91%, where it stalled.

**Cause.** Keys travel expanded, and a new lane had no dictionary until maintenance gave it its node's. What was written before that stayed whole until it was repacked.

**Fix.** The source sends its active dictionary first, if a copy in each target takes less than compression saves. A target with no dictionary takes it up after its first key. The dictionary keeps its age, since it is made of pieces of values and must be retired in time.
The message is new in protocol version 3, and nothing waits for it. The tester's case now goes from 10% to 16%.

To send compressed records as they are was not built. A target has several sources and few slots for dictionaries, so it would need the present path as well.

**What is left.** A target uses one source's dictionary. If its sources hold very different values, some compress less until it is repacked.

**Cost.** One message for each pair of lanes, and the time to compress each copy.

**Test.** `a_reshape_compresses_the_values_that_it_copies`.
