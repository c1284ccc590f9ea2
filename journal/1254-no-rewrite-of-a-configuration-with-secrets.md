# 1254 No rewrite of a configuration with secrets

Subject: security. Kind: bug. State: current.

`cut-over` put the source's password into a file that everybody could read, so it now refuses such a rewrite unless the operator allows it.

**Found by.** A tester of the live move (a model), as moving-6.

**How it showed.** A source had its password from `--requirepass`, and a file of mode 600. After the cut-over the file had mode 644, and the password in clear.

**Cause.** With no ACL file the fence was saved by `CONFIG REWRITE`, which writes every setting into a new file under the server's umask.

**Fix.** `import::saving` decides from the server's settings and users, before anything is changed. A rewrite is allowed by default only if the server has no secret and no named user. `import --dry-run` warns of the refusal. A fence that was never saved is lowered with no save.

Clearing the passwords around the rewrite would open the server for a moment, and remove them from a file that had them. No command shows where a setting came from, or sets a file's mode.

**Test.** `no_file_of_the_source_is_written_if_that_is_forbidden_or_would_expose_a_secret`.

**Cost.** A source with a password and no ACL file needs `--rewrite-config` or `--unsaved-fence`.
