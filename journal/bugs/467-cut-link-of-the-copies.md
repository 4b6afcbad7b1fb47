# Bug 467: with a cut link that no spikes take, a run neither saved nor failed

**Found by.** A model that tested the fix of bug 457, which caused it. No release had it.

**How it showed.** On six machines, the link between two neighbours of the list was cut. The run went on for minutes without a save or a word, and a SIGTERM then gave up without saving.

**Cause.** Each done step began every peer's timeout anew, also of one that only the checkpoint's copy waited for.

**Fix.** That change was undone. Bug 457 was later mended without excusing such a peer.

**Test.** `tests/cli/evictions/test_cut_copies.py`. It fails with that change.
