# 1278 A failed cut-over held its clients

Subject: operating. Kind: bug. State: current.

A cut-over that fails changes the map while it opens the source, and not afterwards.

**Who found it.** A tester of the live move (a model), as moving-9. A later run of that case showed that its first fix was not enough.

**How it showed.** A replica froze as the fence went up. In 3 of 4 runs, a client made no write for 3.1 s, although the master was open again after 1.6 s.

**Cause.** The fenced master sent the client to Stripewell, whose nodes hold a request during a cut-over until the map decides, for up to 1.5 s. The command took the map back only once every server was open, and so waited 3 s more for the frozen one. The case had passed whenever the client's write was already held by the source's pause.

**The fix.** The two steps run at the same time. Changing the map first would have had a silent controller keep the source closed. They stay in order only if the change that opens the lanes may have been proposed.

**Test.** `a_failed_cut_over_lets_go_of_its_clients_while_a_server_is_still_silent`. The earlier test asked only the source.

**Cost.** None.
