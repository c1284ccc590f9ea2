# 4129 A new refusal ended an old gateway

Subject: clients. Kind: bug. State: current.

The `NOSCRIPT` that [4110](4110-a-repeat-lacked-its-script.md) gave a whole transaction met the crash of [4103](4103-a-receipt-passed-for-a-refusal.md) in a gateway of 0.4.0.

**Found** by rights9-5, in the usual order of an upgrade.

**Fix.** On a gateway's link that refusal is an `EXECABORT`, which names the missing script and leaves no receipt either.

**Cost.** None.

**Test.** `no_transaction_of_a_gateway_gets_noscript`.
