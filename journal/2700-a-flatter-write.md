# 2700 A flatter write

Subject: speed. State: open.

## What was expected

This was written before any of it was built. [951](951-the-owners-path-step-by-step.md) gives a price of 0.21 ns for each instruction that the product runs beyond the model's, and a `SET` takes about 12 µs on its three nodes.
So a sixth needs about 9,500 of its 31,800 instructions to go. About 6,000 are in vector loops, which take little time and stay.

|scalar instructions of a `SET`, 16 deep|before|expected|
|---|---|---|
|the transaction|5,200|2,300|
|index, record and free map|3,900|2,400|
|logging and adding the delta, at the owner|1,900|1,100|
|sending it, acknowledgements and replies|2,200|1,600|
|prefetching|1,500|1,000|
|parsing and dispatch|4,700|3,500|
|both parities|6,600|4,300|
|**all**|**26,000**|**16,200**|

That would be 2.05 µs, or 17%.
