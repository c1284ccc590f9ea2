# 1205 Waiters claim their keys

Subject: clients. State: current.

A request that has waited for a locked key keeps later sliced commands off that key until it is answered.

**Who found it.** A tester of sliced commands (a model), as slices-5.

**How it showed.** Two clients read each of three sets of 100,000 members in a loop. A transaction that added to all three took 14 s or more, or had no answer. Valkey took 0.06 s.

**Cause.** A write runs only if all its keys are free at one moment, and it held no place in line. A key rested for 10 ms after its lock, and was locked again before the next key was free. Sliced commands on several keys could starve in the same way.

## The fix

|option|verdict|
|---|---|
|A longer rest.|No. Any fixed time is too short for some set, and too long for the others.|
|Claim all of a request's keys at its first wait.|No. A script's keys need not be declared, and a request may name 100,000.|
|Claim each key as it is met, under one ticket.|Chosen. Only earlier tickets can lock a claimed key, so each wait is behind a finite line.|

Claims hold up no plain write. They end when the request is answered, blocks, loses its client, or has not run for 3 s. The rest of 10 ms is deleted. The live move's `HOLD` now waits in the same line, since a line leaves no gap in which a retry could succeed. A refusal that a dry run has left behind is cleared before the next request.

**Tests.** `a_transaction_gets_its_turn_among_long_reads_of_all_its_keys`, and `a_request_that_has_waited_for_a_lock_holds_nobody_up_once_it_blocks_leaves_or_stalls`.

**Cost.** A claimant whose client has stopped reading can hold sliced commands on its keys up for 3 s, as a holder always could.
