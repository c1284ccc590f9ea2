# 5115 A given-up pop took the job of a script that names no key

Subject: clients. Kind: bug. State: current.

Before such a script, a package now shuts out every given-up call that its fence would miss.

**Found by** a lead of [4700](4700-what-the-fixes-of-0-4-0-leave-open.md). Its scene failed in all packages.

**How it showed.** `BLPOP` ended as uncertain, a script pushed a job, and the pop's late try took it.

**Cause.** Stand-ins were chosen by the later write's tags, and that script has none.

**Fix.** It counts as a write to every tag.

**Cost.** It waits for those stand-ins, and fails if one's slot stays out of reach.

**Test.** `nor_does_it_take_the_job_of_a_script_that_names_no_key`, in `clients/packages/tests/scenes.py`.
