# Bug 196: after a branch with `rescale` that made no step, the next one's `gain` did nothing

**Found by.** A model that tried to break the fixes of the engine.

**How it showed.** A lesion left the learned weights as they were. No release had it.

**Cause.** A `rescale` acted whenever its time was the branch's, also if the key was inherited.

**Fix.** It acts only in the branch that gives or changes it. `saved-with.toml` lists the gains and rescalings of
branches that made no step, and they apply in turn.

**Test.** `tests/cli/branches/test_rescale.py`: the last two tests.
