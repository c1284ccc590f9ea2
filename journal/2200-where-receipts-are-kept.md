# 2200 Where receipts are kept

Subject: clients. State: current.

Receipts are in a hidden hash table of fixed slots in each lane, in which most writes overwrite one slot.
