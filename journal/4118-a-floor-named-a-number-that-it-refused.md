# 4118 A floor named a number that it refused

Subject: clients. Kind: bug. State: current.

After a clock had been a day fast, a flush left a lane that took no ticket at all.

**Found** by stress8-2.

**Cause.** A number had to be above the floor of fast clients, and at most 150 s above a time that left that floor out.

**Fix.** Leads are measured from the lane's *horizon*, which no floor is above. It is the same for all clients, since one that is sent back takes a new `client`, and so another class. Each refusal names a number from it.

**Cost.** Such a lane takes numbers that far ahead from any client.

**Test.** `every_client_may_take_the_number_that_a_refusal_names`.
