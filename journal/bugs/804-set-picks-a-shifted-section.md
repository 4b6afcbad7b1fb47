# Bug 804: a branch's `--set` picked another section than its file showed

**Found** by a model that had not written the code, in its test of scripts and branches.

**How it showed.** The origin's `--set stimulus=[...]` had dropped the first of three stimuli. `branch --model FILE --set stimulus.1.amplitude=9` then changed the file's third.

**Cause.** The origin's removals and insertions are made before the branch's options are applied.

**Fix.** A position from the first shifted section on is refused, and a name works. Counting as in the file was weighed, but a user may as well count in the origin's `model.toml`, and a command that did so would silently change its meaning.

**Test.** `a_position_that_the_origins_option_has_shifted_picks_no_section` in `tests/cli/branches/test_branch_files.py`.
