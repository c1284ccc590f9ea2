# Speed: bugs

<!-- generated -->

- [2126 A turn's slices did not fit in a turn](../2126-a-turn-s-slices-did-not-fit.md). Slices are now declared in the phases that the bound adds up, and a turn with a slow request leaves its jobs to the next.
