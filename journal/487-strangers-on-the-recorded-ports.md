# 487 Strangers on the recorded ports

Subject: map. Kind: bug. State: current.

`up` removes the members file with the map.

**How it showed.** In a reading of the [members file](219-a-cluster-in-the-place-of-another.md), and then in a test. `up` was run again in the same `--dir`, while other programs listened on the first run's peer ports. No cluster formed, and the log that `up` pointed to did not say why.

**Cause.** `up` removed the earlier map, and left the record of its members. The system chooses their ports, and gives them out again.

**Fix.** `up` removes both. The controller's log says what the file does, and `status` says where it is by default.

**Test.** `strangers_on_the_peer_ports_of_an_earlier_run_hold_up_no_new_one`.
