# The code and its documents: bugs

<!-- generated -->

- [1552 A long string that had expired before it was written](../1552-a-long-string-that-had-expired.md). `RESTORE` was suspected of a panic if its value has expired by its lane's time, but no path that was tried has one.
