# Bug 170: a new stimulus of a branch took over a removed one's `--set` values

**Found by.** A model that tested the core independently.

**How it showed.** The origin had `--set stimulus.warm_up.neurons=5`. A branch's file dropped that stimulus and added
`probe`, which then drove 5 of its 20 neurons.

**Cause.** Stimuli of one model and target were paired by similarity even if they had two different names.

**Fix.** Those are paired only if nothing but the name differs, so a mere renaming still keeps the overrides and the
noise.

**Test.** `tests/cli/branches/test_branch_stimuli.py`.
