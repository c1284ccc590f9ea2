# Credentials and hostile input: decisions

<!-- generated -->

- [009 Bounding scripts](../009-bounding-scripts.md). Bound C's Lua with hooks and wrappers. *Replaced by [039](../039-an-interpreter-for-hostile-scripts.md).*
- [039 An interpreter for hostile scripts](../039-an-interpreter-for-hostile-scripts.md). Have our own Lua interpreter, which charges for every step.
- [040 One meter for every request](../040-one-meter-for-every-request.md). One limit on CPU time and bytes covers every request.
- [041 Strangers](../041-strangers.md). One structure bounds the unauthenticated connections of every port.
- [042 A relay at a dead node's address](../042-a-relay-at-a-dead-nodes-address.md). Processes that have a secret always speak TLS to each other.
- [076 Users, and credentials that change while serving](../076-users-and-credentials-that-change.md). Users and credentials come from files that are reloaded.
- [106 What a client or another user could still do](../106-log-outs-prefixes-and-files.md). A killed client runs nothing, prefixes are found by hash, and files are private.
- [752 Typed files are read as they were meant, or refused](../752-typed-files-are-read-as-meant.md). One reader decodes every typed file, a secret is never tidied, and an ambiguous line is refused by its number.
