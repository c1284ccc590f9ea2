# 1275 Rules that are added to a fenced user

Subject: backups. Kind: bug. State: current.

A pattern that was added to a fenced user replaced its kept rules, so the two are now joined.

**Found by.** A tester of the live move's fixes (a model), as mended-move-6.

**How it showed.** After `ACL SETUSER app ~wish:*` and `go-back`, the user had only that pattern, and both sides refused its carts.

**Cause.** Raising the fence again reset the user's keeper.

**Fix.** New patterns and selectors are added to the keeper. A fenced user looks the same whether a rule was added or put in place of the others. Adding is what `ACL SETUSER` does unless it is told otherwise.

**Test.** `rules_that_are_added_to_a_fenced_user_join_those_that_it_had`.

**Cost.** A pattern cannot be taken from a user while it is fenced.
