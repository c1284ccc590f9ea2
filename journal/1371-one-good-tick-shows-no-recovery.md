# 1371 One good tick shows no recovery

Subject: rebuilding. Kind: bug. State: current.

A cold read passes over a holder that was late in either of its last two judged ticks.

**Found** by a developer (a model), when a change to clients' connections shifted the simulator's schedule, and the test below began to fail.

**How it showed.** Cold reads had learnt to avoid a late holder, and then three of them waited for it again.

**The cause.** A holder that is passed over gets few questions, so one wait decides a tick. The trace showed waits of 38, 38, 8.5 and 40 ms, and the third cleared the holder. I did not find out why that wait was short.

**A wrong guess.** I first thought that a wait which was still going on had been judged too early. To leave such waits out changed nothing.

**The fix.** It takes two good ticks in a row. The count of late ticks that controllers hear of is unchanged.

**Cost.** A holder that has recovered is asked last for one more judged tick.

**Test.** `cold_reads_pass_over_a_holder_that_answers_late`, unchanged.
