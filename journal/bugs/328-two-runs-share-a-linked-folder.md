# Bug 328: two new runs shared one linked `checkpoints/`

**Found by.** A model that tested the fix of bug 280, which caused it. No release has it.

**How it showed.** Two folders had a link to one empty folder, and the second run began before the first had saved. Both finished, and one had removed the other's checkpoint.

**Cause.** An empty folder counted as free, and a run puts nothing that lasts there before its first save.

**Fix.** Once it has its id, a run makes an empty `run-ID.claim` in each linked folder, and is refused if it then sees another's. All its machines may share the folder. A refused command takes its claim back.

**Cost.** The claim of a run that was removed before it had saved must be removed too. The refusal names it.

**Test.** `test_two_new_runs_never_share_a_linked_folder` and the test after it, in `tests/cli/folders/test_linked_folders.py`.
