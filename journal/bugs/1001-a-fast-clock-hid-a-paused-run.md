# Bug 1001: a fast clock hid a paused run

**Found** in 0.8.1 by a model that had not written the code.

**How it showed.** All processes of a run were paused. On a machine whose clock was ten minutes behind theirs, `status` said `running`.

**Cause.** A status that seemed to come from the future raised no doubt, so the watch of bug 863 never began.

**Fix.** A time more than 15 s from the reader's own, either way, begins that watch.

**Cost.** With such clocks, `status` takes half a second longer. While the reader's clock passes the time of the last write, a paused run still counts as running, for at most 30 s. A narrower margin would let a slow file system name healthy ranks where the clocks differ only a little.

**Test.** `tests/cli/machines/test_clocks.py`.
