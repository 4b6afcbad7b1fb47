# Bug 288: an earlier release's flaw two branches back was not judged

**Found by.** A model's reading of 0.5.0.

**How it showed.** 0.4.0 ran a model with tiny releases, which it rounded. A branch set `U` to 0.5, and a plain branch of that followed. 0.5.0 refused the first two, and
went on with the third.

**Cause.** A branch's folder has its own parameters and its origin's, and only those were judged.

**Fix.** For a line that began before 0.5.0, the origins' folders are judged too, as far as they are in their place and hold the same runs.

**What remains.** The folder itself shows two origins ([bug 393](bug-393-facts-of-two-branches-back.md)). If a flaw lies further back, and the origins' folders are gone or moved, no file need have those parameters, and the branch's files are like those of a right one. Refusing
every such branch with a plastic synapse would lock out right runs, nearly all of them.

**Test.** `tests/cli/test_flawed_origins.py`. One of its tests is expected to fail, and shows what remains.
