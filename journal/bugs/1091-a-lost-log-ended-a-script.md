# Bug 1091: a lost log ended a script on several machines

**Found** in 0.8.2's tests by a model that had not written the code.

**How it showed.** A script's first machine lost the files in `model/`, and its rank 0 was killed. The script ended with `InputError`. If the folder was lost too, or another machine's rank was killed, the script started anew and finished.

**Cause.** Other machines get the log at a save, so its latest entries were only in `changes.log` and its spare. Rank 0 noticed the gap, and called it bad input, which a script does not retry.

**Fix.** It is a fault. The script still has all its changes, so its machines start anew. On one machine, where a disk's fault ends a script, the call raises `RunStopped` with the same message.

**Test.** `test_a_script_starts_anew_if_its_machine_loses_the_changes_since_the_last_save` in `tests/python/test_nest_log.py`.
