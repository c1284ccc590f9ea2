# 1360 A starved host raised its own bar

Subject: failures. Kind: bug. State: replaced by 2600.

The roll calls of a host that keeps stopping are timed by the usual wait of its first stop, since each stop lengthens that wait.

**Found** by a developer (a model), when a change to clients' connections shifted the simulator's schedule, and the test below began to fail.

**How it showed.** A host stopped for 80 ms in every 100. It was found three times, and then never again, so it did not reach the five findings that put it on probation.

**Wrong guesses.** I first suspected that the simulated clients were stuck, and then that the pod counted as congested. A trace of the accusations showed neither.

**The cause.** A roll call waits four times the witness's usual wait for the accused. That average takes in the stops themselves: it went 1.4, 3.2, 6.5, 12.7 and 19.3 ms. From the fourth stop on, the host was back before its call ended.

**The fix.** While the host has a finding of the last second, its calls use the shortest usual wait among those findings. The answers of the control nodes still lengthen a call if the whole pod has become slow.

**Cost.** A host whose own link becomes slow just after a real stop is judged by the old wait for as long as findings keep coming. It then goes on probation sooner.

**Test.** `a_starved_host_goes_on_probation_as_a_whole_and_no_layers_pile_up`, unchanged.
