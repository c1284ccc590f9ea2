# 1944 Retired stripes counted towards the witnesses

Subject: clients. Kind: bug. State: current.

The number of witnesses now follows only from the stripes that are in use.

**Found** by a tester of the mended gateway (a model), as tried-gateway-2. After any reshape, each planned stop of one node closed the subscribers of all others. Release 0.2.0 does not have it.

**Cause.** That number is at most the least m of any stripe, and a retired stripe has the code 0+0. So one ended host counted as a sender with all its witnesses, and a publisher was answered on the word of one witness.

**Fix.** Retired stripes are left out.

**Test.** `one_host_s_end_closes_no_subscriber_after_a_reshape`.

**Cost.** None.
