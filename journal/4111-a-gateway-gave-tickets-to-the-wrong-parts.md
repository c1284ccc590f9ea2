# 4111 A gateway gave tickets to the wrong parts

Subject: clients. Kind: bug. State: current.

A blocked read kept its ticket, while a share that only read and a transaction with `PUBSUB` had none.

**Found** by tickets8-5 (`XREAD BLOCK` got `UNKEPT`), tickets8-7 (a divided transaction's repeat read again) and tickets8-10 (`UNCERTAIN` after one death).

**Cause.** `blocking::run` passed any ticket on. `share_ticket` left out each share that only reads. `route` took every command of its category for a message.

**Fix.** A read drops its ticket. Every share of a request that writes has it. `PUBSUB` is repeatable. A divided request also says `SUPERSEDED` only if no share has another refusal, since that share may have run.

**Cost.** A share that only reads saves a receipt, if its client has sent a ticket.

**Test.** `every_share_has_its_client_s_ticket_and_is_superseded_only_with_all_others`, `a_question_about_channels_leaves_a_transaction_its_ticket`, `a_blocked_read_ignores_its_ticket_at_a_gateway`.
