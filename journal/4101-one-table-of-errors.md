# 4101 One table of errors

Subject: clients. State: current.

Nodes and gateways classify errors by one table, and a script whose error begins like one of them has it marked for any client with a ticket.

Five places matched the text of refusals, each with its own list. They now ask `commands/src/error_code.rs`.

A script can write and then fail in a node's words. A gateway's link had a mark for that, but it was saved or not by the connection of the first try, and a client with a ticket had none (packages8-22).

|option|verdict|
|---|---|
|A kind in the receipt, and no mark on the wire.|A package still could not tell. A node of 0.4.0 would not know the kind.|
|Packages match the node's whole text.|A script can copy that too, and the packages of 0.4.0 stay wrong.|
|Mark every script's error for a client with a ticket.|Every program that reads its scripts' errors through a package of 0.4.0 would break.|
|**Mark only the errors that begin with a code of the table.**|Chosen. An old package takes `SCRIPTERROR` for a final error, which is right. The mark is itself in the table, so one can always be taken off.|

A repeat takes the stored mark off, and puts on the one that its own connection needs. So receipts of 0.4.0 need no change.
