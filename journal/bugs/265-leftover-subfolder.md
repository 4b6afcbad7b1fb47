# Bug 265: a leaver's old subfolder made a plain resume go on alone

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** Two leavers' folders stayed inside the first host's while the run went on with the first list again. A plain `resume` there
dropped the hosts, and recomputed from step 0.

**Cause.** Any subfolder of another machine of the list meant that the user had gathered the run, as the manual of 0.2.1 described.

**Fix.** It means that only if the folders of all other machines are there, and none is of an earlier epoch than the folder around it. In any doubt
the machine keeps its hosts and waits, which loses nothing.

**Test.** `tests/cli/test_leftover_folders.py`.
