# A learner without the proposal announced nothing

Found by random seed 451495 at 00bdc222 (`late_settlement`). A shard resumed after 16 s, and chose an ID's abort 8 s later. No owner had stored the receipt after another 7 s.

Two copies of accepts reached the learner before the proposal. They proved the outcome, but only a proposal made the learner an announcer, so its co-owners waited until their locks were overdue.
The first guess was [the slow resumption](slow-resumption-delays-abort.md) alone.

A copy of an accept now makes the learner an announcer too (`UnpromptedAbortScenarioTest#learnerAnnouncesAbortWhoseProposalItHasMissed`).
