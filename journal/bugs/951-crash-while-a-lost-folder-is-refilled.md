# Bug 951: a crash while a lost folder is refilled needs a new secret

**Found** before 0.8.1 by a model that had not written the code, and tested the fixes for replaced machines. It is a rest of [925](925-lost-folder-needs-a-new-secret.md).

**How it shows.** One of two folders is lost, and the `resume` is killed between its meeting and its marks. The next exits with status 2 and asks for a new secret, though no machine was replaced or rebooted. Nothing is lost.

**Cause.** A machine remembers only its last meeting, and `has_replaced_none` accepted only the one that has marks.

**Fix.** A later meeting counts too, if all its folders had noted it, it needed no new secret, and none of its machines is replaced. Its folders were judged when it began, so this admits only what its marks would have admitted a moment later.
Each machine now notes a meeting after all folders have. If the crash comes between two machines' notes, the one that is behind still remembers an earlier meeting, and its folder shows the later one. The format and the protocol are unchanged.

**What failed.** The first version counted every folder that had noted the later meeting. A backup from the time of the crash, copied back into its folder, would then have reopened [566](566-snapshot-with-memory.md). So a folder counts only if it stays, or its machine has joined nothing since.

**Tests.** `a_crash_while_a_lost_folder_is_refilled_needs_no_new_secret` and the one after it, in `tests/cli/witness/test_replaced_machines.py`. `TheMachinesOfAMeetingThatBrokeOffNeedNoNewSecretWhicheverTheyRemember` has the crashes between two notes.
