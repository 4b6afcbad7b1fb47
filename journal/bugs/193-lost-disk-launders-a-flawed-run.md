# Bug 193: with a lost disk, a refused run of 0.4.0 went on at the second try

**Found by.** A model that tested this release's fixes of the engine.

**How it showed.** The host with the data refused. The empty one passed the run, stored that it had been judged, and
timed out. The next `resume` believed that on both.

**Cause.** Each machine judged only the steps on its own disk, and its verdict counted for all.

**Fix.** All judge by the latest step that any machine or leaver has saved. A folder in which only earlier releases have
worked is judged again, whatever the others say.

**Test.** `tests/cli/releases/test_upgraded_clusters.py`: `test_a_wrong_run_is_refused_whichever_disk_is_lost`,
`test_no_other_machines_verdict_covers_a_wrong_folder`.
