# 1379 The recorded check at a gateway

Subject: testing. State: current.

The recorded check also plays its game through a gateway, and counts an error in a planned stop as a breach while a host is spare.

**The problem.** The guide gives each library settings for a gateway, which no record had tested. And the check only counted the errors of planned stops, though the promise is that a stock client sees none.

**The change.** `game-gateway` plays joins, drains, restarts and m deaths behind a gateway. `game-gateway-faults` restarts, kills and pauses the gateway itself. Both import the guide's files. Where hosts stop one at a time beside a spare one, any error is now a breach of P73.

**Verdicts.** One run of each passed at 4+2 on eight hosts, on the development build, with 285,000 and 102,000 commands through the libraries. So did `game-restarts` and `game-replacements`, with no error in 655,000 requests.

**A lead that is a bug.** A tester (a model) saw valkey-go's `Dedicated` get `EXECABORT` in planned operations. It follows no redirection, so Valkey gives it that too while slots move. But there the errors ended with the first round of requests after the move. Here they lasted for all six rounds, since each old connection [gets `ASK`](730-a-refusal-closes-no-connection.md) until it is closed.
To take a later transaction as proof that the refusal was read would be wrong for this library, which also multiplexes, under the same name. To close the connection at the first refusal would make other callers' writes uncertain. Neither was built, and it is a known issue.
