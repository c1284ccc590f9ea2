# State directories: decisions

<!-- generated -->

- [784 Old bytes beyond a lane's end](../784-old-bytes-beyond-a-lanes-end.md). A lane zeroes its reserved room as it grows into it.
- [851 A redo cursor](../851-a-redo-cursor.md). Owners and parities commit a delta first and then add it behind a cursor, so a write no longer copies and hashes its old bytes into the undo file.
