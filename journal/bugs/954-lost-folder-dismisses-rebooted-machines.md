# Bug 954: one lost folder dismissed the healthy machines, at every `resume`

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. 0.8.0 has it too.

**How it showed.** After an orderly stop two machines rebooted, and the third lost only its folder. At each `resume` the two exited with status 3: "the other machines have gone on without this one". Nothing was lost.

**Cause.** An orderly end counts as [one more epoch](../votes-in-memory.md), but only in memory, which the two had lost. The empty one learns its run only from the terms, so those lacked its count. It took them for the terms of the command that had ended.

**Fix.** That one count no longer outdates terms that are younger than the memory, if their sender has not yet started its ranks. A later epoch still does. Nothing more is stored or sent.
Counting the end from the folder's mark was rejected: after a crash in the last moment, one folder may have ended while the other machines are still recovering.

**Test.** `one_that_has_lost_its_folder_after_a_stop_dismisses_no_rebooted_machines` in `tests/cli/witness/test_replaced_machines.py`.
