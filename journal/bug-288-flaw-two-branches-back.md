# Bug 288: an earlier release's flaw two branches back was not judged

**Found by.** A model's reading of 0.5.0.

**How it showed.** 0.4.0 ran a model with tiny releases, which it rounded. A branch set `U` to 0.5, and a plain branch of that followed. 0.5.0 refused the first two, and
went on with the third.

**Cause.** A branch's folder has its own parameters and its origin's, but no earlier ones.

**Fix.** For a line that began before 0.5.0, the origins' folders are judged too, as far as they are in their place and hold the same runs.

**What remains.** If the origin's folder is gone or moved, no file has those parameters, and the branch's files are like those of a right one. Refusing
every such branch with a plastic synapse would lock out right runs, nearly all of them.

**Test.** `tests/cli/test_flawed_origins.py`. Its second test is expected to fail, and shows what remains.
