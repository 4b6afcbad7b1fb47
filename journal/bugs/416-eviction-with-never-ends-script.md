# Bug 416: with `--checkpoint-every never`, a script ended after an eviction

**Found by.** A model that tested the fixes of 0.5.1 in scripts. No release had it.

**How it showed.** One of three hosts was killed. The others exited with 2 at the next plain `Simulate`: "the run ended without a checkpoint".

**Cause.** Since the fix of bug 364, a script branches after an eviction where it used to resume. A branch needs its origin's end saved, but only a changed model asked for that.

**Fix.** `Runner._advance` asks for it whenever it cannot resume. That costs one repetition of the run so far, as a change does.

**Test.** `test_a_script_that_avoids_checkpoints_goes_on_after_an_eviction`.
