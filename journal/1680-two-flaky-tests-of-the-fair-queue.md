# 1680 Two flaky tests of the fair queue

Subject: overload. Kind: bug. State: current.

Costs are now predicted from CPU time, and one failed trial sends the rest of its crowd to the queue.

**Found** by developers (models), as two tests that failed now and then on starved cores. [1555](1555-five-flaky-tests.md) had only guessed at one cause. Both were bugs of the node, and neither test has lost an assertion.

## A preemption made a command look costly

`cheap_requests_go_ahead_of_a_crowd_that_only_looks_cheap` has a new connection send `INFO` behind 200 endless scripts. A new connection's command is predicted by the worst recent run, which was measured in real time. To show that this matters, a script stopped the node for 40 ms inside an earlier `INFO`:

|scripts that the next `INFO` waited for|with no stop|after the stop|
|---|---|---|
|before|5|200|
|after|6|5|

**Fix.** A run of over 0.5 ms is counted by the CPU clock. 1555 had rejected this for a system call in every command, but a shorter run needs none.
The same mistake sent a cheap command off a gateway's shared links. There CPU time now decides whether a run is costly, and real time is still what it is charged. To charge CPU time would never send a crowd off at a node that gets under a tenth of a core.

## Each request of a crowd got a trial

In `cheap_requests_go_ahead_of_a_crowd_of_costly_ones`, a `SET` got `OVERLOADED`. All 300 scripts looked cheap, and so ran for 0.5 ms each ahead of it. Beside 15 busy loops on three cores, those 150 ms took 2 s. The `SET` took 0.8 s after the fix, and ran.

**Fix.** A failed trial raises its command's peak. The first form raised it only to the failed request's own prediction. The other test then timed out in 18 of 18 starved runs. The guess was that the request, which had been charged for its trial, now ran last, and so the peak was doubled. That guess did not explain the timeouts: 6 of 6 runs still failed.

**What remains.** A node's deadlines are in real time. With about a fifteenth of a core, two scripts alone outlast the half second after which an overloaded node refuses a request.

Beside 24 busy loops on three cores, `…only_looks_cheap` still times out. A script that played it got no endless script's reply in 14 s, with or without these fixes. By reading, the meter takes any preemption of 10 ms for a stall that was counted as CPU time, and so runs each script four times. A patch that retried only if the CPU clock had jumped too passed one such run of three, and was left out. The scripts alone need 5 s of CPU time, which there takes about as long as a read may wait.

**Tests.** `pauses_of_the_process_make_no_command_look_costly` and `one_failed_trial_spares_the_rest_of_a_crowd_theirs`, on clocks that the tests move.

**Cost.** One system call for each request that takes over 0.5 ms.
