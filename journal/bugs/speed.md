# Speed: bugs

<!-- generated -->

- [2126 A turn's slices did not fit in a turn](../2126-a-turn-s-slices-did-not-fit.md). Slices are now declared in the phases that the bound adds up, and a turn with a slow request leaves its jobs to the next.
- [2701 Room to retract was taken for waste](../2701-room-to-retract-was-taken-for-waste.md). An owner's log keeps twice what it needs, and its need includes the room to retract.
