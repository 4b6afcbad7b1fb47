# Bug 1242: setting one part of a table answers for another

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it shows.** The origin has `--set stimulus.a.delay.max=40`. A branch's file renames the stimulus and gives it a stop, so `branch` must ask. With `--set stimulus.b.delay.min=0.5` it does not, and the origin's `max` is lost.

**Cause.** A table counted as confirmed if an option had given any part of it. The same mistake stood in the questions about a text of unknown descent and about an origin without `given.toml`. In the first of those, `gain.set` also answered for the gain's factor.

**Fix.** Each question carries the parts in which its values differ (`OpenParts`). Options must give each of them, or a table around it. The command of a branch that 0.8.1 began is judged as before.
For an origin without `given.toml`, a gain is still confirmed by any of its parts.

**Test.** `OnlyThePartInDoubtOrAllOfATableAnswers` and `LikewiseIfNothingShowsWhichTextWasEdited` in `tests/model/inheritance_test.cpp`, and the second sweep of drawn edits there.
