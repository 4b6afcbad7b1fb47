# Bug 517: the printed advice gave a kept run a wrong record

**Found** in 0.7.1 by a model that had not written the code, and followed up the journal's leads.

**How it showed.** Some machines of a script's run were resumed without the others, and so without the script's later changes. A `resume` of all was refused, with the advice to remove `changes.log`
"on the machine that was left out". After that it exited with 0, and had one history's log beside the other's record. The message also gave the path of the shorter log, which could be the one that had to stay.

**Cause.** The logs were the only sign that two histories existed, and the advice removed that sign.

**Fix.** Every log is a beginning of what the one script did, and then a release. So the place at which the script's entries end names a history. A `resume` stores it in `run.json` as `script_end`.
Before any folder changes, the leader compares each folder's end and last step (`launch/folder/checks/parting`). So does a machine that joins late, and a folder that takes a copied one in.

| The folders | Result |
| --- | --- |
| Have saved steps that rest on different ends | Refused. The message gives each side's folders and steps, and advises leaving one side out, or moving its *whole* folders away. |
| Differ only in a part of a log on which no saved step rests | Refused. The message names that one log, whose removal is safe. |

A checkpoint's digest of its changes is a second guard, but could not do this alone. A recovery keeps recorded steps beyond its checkpoint, and a run may have no checkpoint at all.
Cutting the harmless log without asking was not built, since that is the only trace of those changes.

**Cost.** One optional key. Runs that parted under 0.7.1 have none, and are told apart only while both have their logs.

**Test.** `tests/python/test_nest_machine_histories.py`, and `a_log_that_the_run_has_gone_on_without_is_refused` in `test_nest_machines.py`.
