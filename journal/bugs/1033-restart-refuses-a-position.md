# Bug 1033: `--restart` refused a position that `--set` takes

**Found by.** A model that had not written the code, testing the fixes of 0.8.1.

**How it showed.** `--restart population.1.params.V_m` exited with 2, although `--set` takes that key.

**Cause.** The key was compared as text with one that has the section's name.

**Fix.** The code of `--set` now picks the section: by name, or else by a position that the origin's `--set` has not shifted. Both spellings give the same branch.

**Test.** `test_a_restart_picks_its_section_by_name_or_else_by_position` in `tests/cli/folders/test_identity.py`.
