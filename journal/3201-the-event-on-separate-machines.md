# 3201 The event on separate machines

Subject: machines. State: open.

## The question

On one machine the fans, the fronts and the owner share cores and a kernel, and the event has run at a hundredth of its rate.
Does one key take 2 million reads and 50,000 writes a second, through gateways and through fronts, and what do the other players feel?
