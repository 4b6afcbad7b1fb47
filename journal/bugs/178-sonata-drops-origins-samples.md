# Bug 178: a branch's SONATA report left out samples of its origin

**Found by.** A model that tested the clients independently.

**How it showed.** After a change of a multimeter's `interval` from 10 to 15 ms, the report had 30 of the 51 samples,
with status 0.

**Cause.** Its times and neurons were those of the branch's recorder, and other samples were skipped.

**Fix.** The origin's samples are read once beforehand, to find neurons and a grid of times that hold them all.
Intervals with a small common divisor give a large report that is mostly NaN. Samples of another population cannot stand
in the report's group, so it is then refused with the `--from` that avoids them.

**Test.** `tests/python/test_branch_reports.py`.
