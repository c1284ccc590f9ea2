# 1168 A server with a wrong name was given keys

Subject: operating. Kind: bug. State: current.

A new node now joins only if the controller can look its name up, and no member that is heard has its address for clients.

**Found by.** A tester of the operator's tools (a model), as operator-8.

**How it showed.** An eleventh server joined with an `--advertise-host` that did not resolve, or that was another server's. A tenth of the keys moved to it, where no client could reach them, and `status` stayed `protected`.

**Cause.** A link counts whichever side has opened it, and the newcomer dialled everybody. Admission compared only the addresses for peers.

|option for an unknown name|verdict|
|---|---|
|The node looks its own name up.|The default is the machine's own name, which its `/etc/hosts` knows when nobody else does.|
|Peers report failed look-ups, and `status` warns.|By then the keys have moved.|
|The controller dials the node.|The guide opens no such path in firewalls.|
|**The controller looks the name up, before it hears the node's first heartbeat.**|It needs no new message, so it also holds for nodes of 0.2.0.|

The controller closes the connection and does not reject the node, since a late DNS record is routine in Kubernetes. The node calls again, and joins when the record appears.
A node that has a map or lanes is never held back, so an outage of DNS delays no return.

A node with a member's address for clients is rejected once both have sent heartbeats side by side for 2 s, as with a duplicate address for peers.

**What remains.** A name that only clients use, beside another address for peers, cannot be judged from inside the cluster.

**Tests.** `a_new_server_whose_name_is_unknown_is_given_no_keys` and `a_new_node_that_gives_clients_a_members_address_does_not_join`.
