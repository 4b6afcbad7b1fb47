# Bug 113: a rank's death in the last moment made the next command exit with 2

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** The launcher whose new rank waited for departed peers handed out the finished command's terms.

**Cause.** Terms did not say which command they were of.

**Fix.** Launchers count the commands that ended in order (bug 20). The next command's members ignore the straggler, who then leaves at once
with its report. A member that begins another run does the same to one whose ranks have reported.

**Test.** `tests/cli/machines/test_members.py`: `a_launcher_that_missed_the_end_gives_way_to_the_next_command`.
