# 922 Two seeds judged

Subject: testing. State: current.

Of the two seeds that 833 blamed on the oracle, one is a narrow fault of the product and is now a known issue, and in the other the oracle asked the impossible.

Neither seed still played its history, so each was first rebuilt as a script that failed with the same kind of violation.

**8100795: the product.** The question is whether the first failure still counted when the others came. The promises count it until `status` says `protected`. In the script the controller says that as soon as the store has the version, while no node has.
So m more nodes may die, and a store that is set back does not count. Yet the cluster then needs an operator. The oracle is right, and stays as it is.

No key is lost. The fault needs the death of every controller that has seen the version, within the time that one message takes, and then a store that is set back, and then m deaths.
`status` could wait until m+1 hosts have reported the version. That makes every `protected` a heartbeat later, and moves the limit without helping the keys. It is listed instead:
`known_bug_a_store_that_forgets_the_end_of_a_rebuild_leaves_no_quorum_after_m_more_deaths`.

**8501135: the oracle.** The controller's peers found three ports closed, and then heard nothing more. Three processes that end on machines which are then switched off give the same inputs, and promise 4 requires their slots to be named.
The promise about `status` asks for evidence, which there was, and the status itself says that a firewall would look the same.

The oracle now excuses this only if the node is cut off from the controller, and a peer that the controller hears has been rejected by it and is still cut off from it. The other conditions stay.
`a_port_that_a_peer_last_found_closed_excuses_a_refusal_and_mere_silence_does_not` plays the same split without the rejection, with a status that lies, and that is still caught.
