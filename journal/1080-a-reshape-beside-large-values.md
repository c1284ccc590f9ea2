# 1080 A reshape beside large values

Subject: map. State: open.

Four faults kept a reshape from ending, or gave a needless `UNCERTAIN`, while large values were being rewritten.

## The problem

`cargo xtask promises -episodes reshape-large` never saw its reshape end ([1010](1010-a-separate-check-of-queues-moves-and-reshapes.md)). Reading had found one cause. Each fix then uncovered the next.

|fault|found by|fix|
|---|---|---|
|A renewed draft was logged under its hidden name, which hashes to some other lane's slot.|reading|The copy knows a draft by its name, and sends nothing for it.|
|A draft counts among a lane's keys, so a lane that closed on one failed the comparison of counts.|reading|The copy's scan and its log now list drafts too. It keeps the set of those that exist, and the comparison is exact again.|
|A long command that crossed the switch got `UNCERTAIN`. Its reply waited for the gates of its draft's writes, and a gate fails once its lane is gone. A saved write behind a slower reply of its pipeline could meet the same.|the new script|The node remembers how much each retired source had saved.|
|No batch began in a pod that rests, and one that its clients overload rests for good.|three episodes at once on four cores, which stood at 33%, 67% and 98% after 120 s|A reshape stands still for 5 s, and then goes on with half as many slots.|

## What was not taken

- *Counting the lane's keys by a scan when the counts differ.* A lane can have 4 GiB, and its clients wait meanwhile.
- *Dropping the comparison.* It is the only guard against a change that misses the log.
- *Copying drafts.* A draft's name has no slot, and its builder's state is in a connection of the old owner.

The first fix listed only whole changes of drafts, and missed the renewals, which are logged as changes of members. The script caught that.

## What is left

Alone on four cores, the episode's reshape now ends (seeds 109000 and 111002). Three at once have not been played since the last fix. Before it, one of those (seed 124001) stood at 69% with many setbacks, and no node had given up a copy.
By reading, its batches outlasted their second of being closed, since a large key that keeps being replaced is copied only then. That time doubles only after setbacks in a row, and any other batch's switch resets their count. A count for each block would end that.

Those episodes still take more memory than the check allows: 566 to 655 MiB for 75 MiB of data, with debug assertions. Their data is in a few slots, so a batch can have much of it, and holds that twice. That this is the whole cause has not been shown. Promise 5 does not cover such data.

**Tests.** `long_requests_set_no_reshape_back_and_start_again_in_their_new_lane`, `a_reshape_yields_to_congestion_and_still_advances`.
