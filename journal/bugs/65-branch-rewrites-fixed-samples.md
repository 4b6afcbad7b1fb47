# Bug 65: a branch lost its origin's samples of weights that do not learn

**Mended** by [the converter](../one-converter.md). Readers now refuse fixed weights in steps of which the branch's own files do not tell. The rest is as of 0.5.1.

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** After a change of the sampler's `start` or `interval`, `traces` gave none for the origin's steps, or
others than the origin's.

**Cause.** Such samples are not stored but made from the wiring, and were made for all steps by the branch's recorder.

**Fix.** A reader now knows what was recorded when (`model/recordings.hpp`). The origin's recorders are in the branch's
`origin.toml`, and those before in the new `model/recorded-before.toml`. A branch of 0.4.0 has the first of these, so it
is mended too. An earlier release did not keep the recorders of the steps before the origin's first in its branch
of a branch, nor any of the origin's in a branch of 0.3.0. For those, readers ask the origin's folder, and its origin's, if they
still hold those runs.

**What remains.** If such an origin was moved or removed, no file has the facts. The oldest known recorders then stand in; the
weights at those times are right. A refusal would also meet the many branches that changed no recorder, which must open whole.

**Test.** `tests/cli/results/test_sampled_records.py`: the two tests in which a branch keeps samples. One compares a chain of
five branches with the stored samples of a learning type.
