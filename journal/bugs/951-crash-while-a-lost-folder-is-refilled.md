# Bug 951: a crash while a lost folder is refilled needs a new secret

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. It is a rest of [925](925-lost-folder-needs-a-new-secret.md).

**How it shows.** One of two folders is lost, and the `resume` is killed between its meeting and its marks. The next exits with status 2 and asks for a new secret, though no machine was replaced or rebooted. Nothing is lost.

**Cause,** by reading. A machine remembers only its last meeting, and `has_replaced_none` accepts only the one that has marks.

**Open; no fix was tried.** The machines would have to show that every meeting since the marked one had the same members.

**Test.** `a_crash_while_a_lost_folder_is_refilled_needs_no_new_secret` in `tests/cli/test_replaced_machines.py` is the expected failure.
