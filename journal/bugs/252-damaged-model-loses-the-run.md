# Bug 252: on one disk, a damaged `run.json` or model file lost the whole run

**Found by.** A model's search for other files like the one of [bug 251](251-damaged-segment-loses-both-checkpoints.md).

**How it showed.** After one flipped bit in `run.json` or any file in `model/`, every `resume` was refused. The run writes most of those itself, so
the user had nothing to put back.

**Cause.** Only another machine's folder had them again.

**Fix.** Each has a spare, `model/NAME.spare`, which every start checks and renews. The refusal now ends with the `cp` that puts the file back.
The run does not do that itself: a changed digit may as well be an edit, which `resume` promises to refuse, and must not throw away.

**Cost.** The first machine stores the model's files twice, edge files included, and reads them once more at each start.

**Test.** `tests/cli/saving/test_one_disk.py`, which follows the message and demands the right record.
