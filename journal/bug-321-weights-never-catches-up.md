# Bug 321: `weights` never catches up with a run that saves very often (open)

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** A small run saved every millisecond of model time, and each listing of a folder was delayed. If only the reader's were, `weights` took 0.12 s at a delay of 5 ms, and had not ended after 5 s at 20 ms (O1). If the run's were as slow, it took 0.11 and 0.52 s.

**Cause.** `open_checkpoint` lists several folders between reading the mark and opening the parts, and starts again if the run has removed them by then.

**Fix.** None has been tried. Reading the mark later would leave two listings, and so only move the limit. To need none, the mark would have to name the parts.

**Test.** `tests/cli/test_slow_readers.py`, expected to fail.
