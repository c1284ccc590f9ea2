# 623 A probe hid a damaged page

Subject: protocol. Kind: bug. State: current.

It tells every lane what is yet to be filled.

**How it showed.** In a script written to break [592](592-a-stand-in-that-was-never-rebuilt.md). Both parities were new, and two data lanes had a damaged page in one span. Only one lane was called undecodable, so `status` would not name the other.

**Cause.** An owner learns from a request which pages are yet to be filled ([208](208-a-damaged-page-called-no-layer-back.md)). A probe told the other lanes only of those from its own page on.

**Fix.** It tells them of all.

**Test.** `every_lane_with_a_damaged_page_that_the_new_parities_need_is_undecodable`.
