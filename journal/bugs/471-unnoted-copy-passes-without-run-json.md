# Bug 471: a copy without a note passes if its `run.json` is damaged (mended)

**Found by.** A model that tested the last fixes of 0.5.1. It is a remainder of bug 448.

**How it shows.** A run of 0.5.0 on two hosts has one host's `checkpoints/` behind a link. Both folders are copied with `cp -a`, and the copy's `run.json` on that host is damaged.
The copies resume, and remove the original's checkpoints behind the link. The other host's disk keeps its own.

**Cause.** `refuse_if_unnoted()` returns if no manifest can be read, and `fetch_model()` then writes a fresh note. A machine with a new disk and a new link must pass that way,
but it has neither an unreadable `run.json` nor a `model/`.

**Test.** `a_copy_with_a_damaged_run_json_never_writes_into_its_originals_files` in `tests/cli/folders/test_linked_folders.py`.

**Mended** in 0.6.0: [nothing is written through a link](../one-folder.md), whatever the state of `run.json`.
