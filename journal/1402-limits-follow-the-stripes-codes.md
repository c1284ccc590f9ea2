# 1402 Limits on memory follow the stripes' own codes

Subject: map. Kind: bug. State: current.

A request for another code no longer changes what a node lets its lanes take.

**Found by** a tester of reshapes (a model), as reshape-1.

**How it showed.** Ten hosts at 4+2 were 80% full. `set code 6+2` made them 100% full at once, a tenth of new writes got `OOM`, and the reshape never began.

**Cause.** The map takes its new code when the request is accepted, and the nodes worked their limits out from that. At 6+2 ten hosts have no choice of heirs, so the bound on parities fell to a third while every stripe was still 4+2.

**Fix.** Each parity lane is bounded by the code of its own stripe. The bounds for the whole node take the mean over the stripes that have slots, so they change as the slots switch. The reserve for racks does likewise.

Two neighbours of the bug were mended with it:

- The targets of a batch counted as part of the pod's data, and so lowered every slot's limit by their 3%. They now take the room that is kept for heirs. A failure cancels the batch, and frees it.
- A code with more parity was accepted however full the cluster was. It would have gone on until clients got `OOM`, and stalled there. It is now refused if the fullest node would pass 100%.

The controller also uses the map's code to judge whether a pod can afford a roll call. A mistake there costs only time, so that was left.

**What is left.** Among unequal hosts a wider code can hold less than a narrower one ([1401](1401-unequal-hosts-limit-the-whole-pod.md)), and the refusal does not foresee that. Such a reshape waits for room, and can be turned back.

**Tests.** `a_request_for_a_wider_code_lowers_no_limit_while_the_stripes_have_the_old_one`, `a_code_whose_parity_would_not_fit_is_refused`.
