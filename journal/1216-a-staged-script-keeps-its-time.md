# 1216 A staged script keeps its time

Subject: clients. Kind: bug. State: current.

`TIME` gives the same answer in every attempt of a request whose long strings are being staged.

**Who found it.** A tester of commands (a model), as commands-6.

**How it showed.** A script that set the time joined to 3.5 MB got "may change at most 3 MiB" at every try.

**Cause.** A long string is staged in a draft, and the script then runs again and must build the same string. With a new time it never did.

## The fix

`TIME` gives the moment at which the request took its locks. No other write to its declared keys can come after that moment. Expiries and stream ids still go by the present, or a short expiry could have passed before its write.

**Tests.** `a_script_can_put_the_time_in_a_long_string`.

**Cost.** None.
