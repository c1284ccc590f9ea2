# 4221 Three leads on long scripts

Subject: clients. Kind: bug. State: current.

**Found by** the leads of scripts8.

|what|cause and fix|test|
|---|---|---|
|A script that set one string of 2 MB seven times got the error of large values.|It kept all seven staged strings, and that limit did not send it to a fork. Now it does.|`a_script_may_set_one_long_string_many_times`|
|`MONITOR` showed the commands of a long transaction whose watch had broken.|The fork's calls were added whatever the request came to. Now only a request that reaches its commit adds them.|`a_long_transaction_whose_watch_has_broken_counts_no_command`|
|A trim in a journal set the header's soonest expiry to 0, which is also a restore's notice.|Copies are applied at the time 0. The header now gets 1.|None: no harm was shown.|
