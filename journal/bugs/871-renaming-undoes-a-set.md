# Bug 871: renaming a population undid the `--set` of its unnamed stimuli

**Found** in 0.8.0 by a model that had not written the code, in its test of models and scripts.

**How it showed.** After `run --set stimulus.0.rate=12000`, a branch whose file only renamed `E` had the file's rate again: 540 spikes for 2,726, with status 0. So did 0.7.1.

**Cause.** Stimuli were paired by the text of their `target`. For the same reason a new name counted as an edit of a `target` that `--set` had changed.

**Fix.** Once the populations are merged, all three texts refer to them by the branch's names (`population_names.hpp`). So does the origin where changes are listed, and streams and twins are passed on.

Earlier branches keep their bits and resume unasked: their `model.toml` says truly what they simulate, and `branch` had listed the stimulus as new. `saved-with.toml` now has `follows_populations`, so that `branch --resume` reads an earlier branch's command as its release did.

**Test.** `tests/cli/branches/test_branch_stimuli.py`: `new_names_of_populations_change_no_spike`, `the_command_of_an_earlier_releases_branch_keeps_its_meaning`.
