# 5117 No pop is refused to keep its reply

Subject: clients. State: open.

A pop's element is gone if its reply is lost and then dropped from [the budget](2202-one-budget-for-a-node-s-receipts.md) (k13). To refuse pops instead would make healthy queues fail, so the bug stays.

## Why the pop itself cannot be refused

When it runs there is room for its reply, since a lane drops its oldest. The reply is lost to *later* pops. So those would have to be refused while the budget is full of replies that might still be asked for.

A node learns that a reply has arrived only from the same client's next write in that lane. A worker that is busy, a short connection, and a `GETDEL` of any session never send one. Their replies would then count for as long as a repeat may come.

|a reply is safe for|long replies that a node with the least budget could give such clients|
|---|---|
|120 s, as a ticket is|70 KB/s|
|30 s, as a package tries|280 KB/s|
|10 s|840 KB/s|

These follow from the 8 MiB, and nothing was built. A hundred workers that each hold a job of 100 KB would fill it, and every further pop would be refused with no fault anywhere. A full cluster must also take deletions, and an element of over 3 MiB could never be popped.

## What could work

- A package confirms each long reply at once. That frees it in a round trip, but doubles a queue's writes, and is a new request.
- A receipt points to the element's old bytes, which stay charged as data. Then only a full cluster would have to choose.

`known_bug_a_popped_element_is_gone_once_later_replies_have_taken_its_room` shows the bug.

## Two libraries that follow no `ASK` of a node to itself

Both stay [known issues](../docs/known-issues.md), and neither loses a write. Nothing was built.

- **Redisson** 3.52 sends no `CLIENT SETINFO`, so a node cannot know it by name. `TRYAGAIN` would prove none of its pooled connections recent, so a quiet client would fail calls that succeed today.
- **valkey-go** gives one name on its dedicated and its shared connections. On a shared one, a later transaction need not have waited for the refusal, so it proves nothing. To close sooner would only change the error.

## A process that is restored from a snapshot

That lead of [4700](4700-what-the-fixes-of-0-4-0-leave-open.md) stays a rule of the guide: such a process makes a new client. A package could take a new id when its wall clock and its steady clock part by a second. It was not built, since no scene can move the clocks of Go and Java, and a random generator is cloned with its process too.
