# 1208 Locals are read when Redis reads them

Subject: clients. Kind: bug. State: current.

A script gets Redis's result where a call changes a local in the same expression, and for `bit` on numbers over 2^51.

**Who found it.** A tester of access (a model), as access-7.

**How it showed.** `n = n + take()` gave 10 for 11, `out[at] = read()` stored at another index, and `bit.band(id, 0xfff)` picked another bucket.

**Cause.** Lua 5.1 has registers, and uses a local in place as an operand. Our stack machine copied it before the other operand ran. LuaBitOp takes the low bits of the number plus 2^52 + 2^51, where we converted exactly.

## The fix

After an operand or an assignment that has a call in it, the compiler copies such locals again: the left side of arithmetic and comparisons, an indexed table, and the table and key of a store or a constructor. Instructions that name locals would have done the same with a larger change. `bit` now uses the same sum. A metamethod that changes a local, with no call in the expression, still sees the older order.

**Tests.** Two paragraphs of `same_as_lua.lua`, against Lua 5.1 itself, and a line of `same_as_redis.lua`.

**Cost.** Two instructions for each such operand beside a call.
