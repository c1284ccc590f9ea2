# 752 Typed files are read as they were meant, or refused

Subject: security. State: current.

One reader decodes every typed file, a secret is never tidied, and an ambiguous line is refused by its number.

**Problem.** A separate check gave d1a272ec five files as people and Valkey write them, and it got all five wrong. `# production` above a password was a second valid password.
A byte order mark or a trailing space became part of the password. Every line that Valkey 9.1 saves was refused, for its `alldbs`.
There were three readers of passwords: a node kept white space, `bench` trimmed both ends, and etcd's password lost only its end.

**Options for a doubtful line of a secret.**

|option|what it does to a file that worked|
|---|---|
|Skip comments, trim, and drop marks and quotes|`#x9k` stops being a password, and `word ` becomes `word`. Clients that read the same file by their own rules are locked out, and nothing says why.|
|Accept both readings|The comment is still a password.|
|An escape, such as a prefix for a literal line|Every line was a valid secret, so any new syntax changes the meaning of some file.|
|**Refuse the file**|The process does not start, or keeps its old credentials, and names the line.|

So a secret is either exactly what it was, or refused. A secret that really looks like that can be given alone in its environment variable, or as a hash in the ACL file.
My first plan was to drop UTF-8's mark everywhere. But a secret with that mark works between processes that all read the same file, so it is refused too. UTF-16 never loaded, and so is now read.

**Other files** lose their mark, since nothing could have depended on it. PEM is read line by line without padding, because the parser skips a `BEGIN` that is indented or follows a mark, and would load the rest of a bundle without a word.

**Users.** I had Valkey 9.1 save users with every kind of rule, and compared the lists of commands of Valkey 9.1 and Redis 8.8 with ours.

- `alldbs`, `resetdbs` and `db=`. Ignoring them, like channels, would give a user of database 1 the keys of database 0. Such a user gets no keys and no command on them, as in Valkey.
- Selectors and `%W~` were refused, and are now built. Keys that may only be written allow a list of commands, taken from Valkey's key specifications, so that a new command is refused until it is listed. `EXISTS`, `TYPE` and `WATCH` need the right to read here, and none in Redis.
- Their newer commands and categories may be named, to no effect. The names of modules are from memory, since neither server had them loaded. Other unknown names stay refused, because `-flushal` must not pass.
- A rule on a command's first argument, such as `+get|key`, stays refused, but for `+select|N`. Redis has deprecated those.

**Tried.** Nine kinds of file were each saved again in 10 to 25 ways, 122 in all, and given to real processes: a node's and a client's password, the secret, etcd's password, users, a certificate, its key, an authority, and settings.
Each was read as the clean file or refused, but for one. A password whose accent was saved as a separate character is another password. That is left, as in Redis: normalizing would change passwords that work.

**Tests.** `an_ambiguous_line_is_refused_by_its_number_and_never_quoted` and the others in `auth/src/files/tests.rs`, `a_password_file_that_gains_a_comment_is_refused_and_the_old_password_stays`,
`users_that_valkey_and_redis_have_saved_get_the_same_rights_and_list_them`, `selectors_and_keys_that_may_only_be_written_allow_what_redis_allows`.
