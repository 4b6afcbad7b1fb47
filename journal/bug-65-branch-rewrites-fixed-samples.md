# Bug 65: a branch lost its origin's samples of weights that do not learn

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** After a change of the sampler's `start` or `interval`, `traces` gave none for the origin's steps, or
others than the origin's.

**Cause.** Such samples are not stored but made from the wiring, and were made for all steps by the branch's recorder.

**Fix.** A reader now knows what was recorded when (`model/recordings.hpp`). The origin's recorders are in the branch's
`origin.toml`, and those before in the new `model/recorded-before.toml`. A branch of 0.4.0 has the first of these, so it
is mended too. What an earlier release did not keep cannot be known: the steps before the origin's first in its branch
of a branch, and all of the origin's in a branch of 0.3.0. There the oldest known recorders stand in; the weights at
those times are right.

**Test.** `tests/cli/test_sampled_records.py`: the two tests in which a branch keeps samples. One compares a chain of
five branches with the stored samples of a learning type.
