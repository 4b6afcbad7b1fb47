# Bug 408: a lost `run.json` hid the origin's later step

**Found by.** A model that tested the fixes of folders and saves.

**How it showed.** The only up-to-date folder of the origin had lost that file. `branch` exited with 0, from another host's old step.

**Cause.** Such a host returned before it noted the step that its folder shows, as the fix of bug 369 has it do for other damage.

**Fix.** It notes that step whatever keeps it from using the folder. All refuse, with the command that puts `run.json` back.

**Test.** `test_a_lost_run_json_does_not_hide_the_origins_later_step` in `tests/cli/branches/test_origins_of_machines.py`.
