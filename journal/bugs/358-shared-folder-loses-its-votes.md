# Bug 358: a folder that all machines share lost its votes at a reboot

**Found** by a model that tested the fixes of bugs 151 and 323. **Open, as a part of bug 151.**

**How it showed.** Two of three machines came back after a power failure, and waited out `--timeout` instead of evicting the third. Either they spelt the
list differently, or the third had not yet stored its history of the last epoch.

**Cause.** Another machine counted as sharing the folder only if its file had the same text of the list, and no earlier epoch.

**What became of it.** No file can show that all still share a folder, and trusting one lost saved steps. [Bug 323](323-once-shared-folder.md) has the proof.
So spellings and epochs no longer matter, and rebooted machines that share a folder always wait for a missing one. Nothing is lost, and a shorter list goes on.

**Tests.** The expected failure in `tests/cli/test_reboots.py`, and `a_shorter_list_goes_on_after_a_reboot` in `test_shared_votes.py`.

**Mended.** A resume needs every machine, and prints the shorter list; see [votes in memory](../votes-in-memory.md).
