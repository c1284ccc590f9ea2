# 1324 Invisible characters and settings' names passed as secrets

Subject: security. Kind: bug. State: current.

Unicode's own tables decide what is invisible.

**Found** by a tester of rights and credentials (a model), as access-8. U+202A, U+200D, U+2066, `export NAME=...` and `password = "..."` were all accepted, and the password that was meant got `WRONGPASS`.

**Cause.** Both checks were short lists.

**Fix.** Every format character, every one that Unicode says to ignore, and every white space but the plain one is refused, also in the passwords of an ACL file. So is a name before ` =`, `: ` or `="`, and a name such as `..._password` before `=`.

**Test.** `an_ambiguous_line_is_refused_by_its_number_and_never_quoted`, and `no_invisible_character_changes_a_user_s_password_or_hides_a_user`.
