# State directories: decisions

<!-- generated -->

- [784 Old bytes beyond a lane's end](../784-old-bytes-beyond-a-lanes-end.md). A lane zeroes its reserved room as it grows into it.
- [851 A redo cursor](../851-a-redo-cursor.md). Owners and parities commit a delta first and then add it behind a cursor, so a write no longer copies and hashes its old bytes into the undo file.
- [2128 Room to retract, and spare files](../2128-room-to-retract-and-spare-files.md). A restarted owner no longer waits for room and an heir no longer waits for inodes, but an heir with a large cut still waits for room. *Open.*
