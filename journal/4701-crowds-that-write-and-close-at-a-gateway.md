# 4701 Crowds that write and close at a gateway

Subject: clients. Kind: bug. State: current.

Since [4020](4020-one-rule-at-every-hangup.md), a gateway drops unconfirmed writes of such crowds with no fault. Release 0.4.0 passes both loads.

**Found by** last9-1 and last9-2, at c63d83b5 on busy cores. The causes are from reading, and no fix has been tried.

|load|seen|likely cause|
|---|---|---|
|1,000 clients a second each send one `INCR` of one key and close. One client leaves scripts that hold that key for 0.2 s.|1,165 to 2,841 of 6,000 ran, in 7 of 7 runs. 300 clients a second failed too, and 100 passed.|Since [4035](4035-a-lone-left-write-was-in-no-line.md), a lone write claims its key in `await_left_parts`, and `is_long` skips the bound on claims.|
|500 clients a second write and close, half of them with 12 small transactions. They share no key.|151 to 387 of 2,000 pipelines never finished, in 4 of 4 runs. A bystander's write took up to 3.1 s.|A wait in `await_claims` makes a pipeline count as slow, so others then wait for it.|

**Why the fixes stay.** Without them, a left write undoes a later one that was confirmed, which is worse.

Both are mended: see [5051](5051-a-crowd-that-closed-held-up-itself.md) and [5052](5052-a-crowd-behind-one-claim-lost-writes.md).
