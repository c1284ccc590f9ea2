# Dictionaries in the lane

**Problem.** A compressed record is worthless without its dictionary, so the dictionary must survive every cut, rebuild, move and restart that the record does.

**Decision.** A dictionary is a block of each lane that uses it, written by ordinary deltas. [docs/design.md](../docs/design.md#compression) describes it.
