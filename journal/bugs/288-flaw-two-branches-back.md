# Bug 288: an earlier release's flaw two branches back was not judged

**Mended** by [the converter](../one-converter.md). No origin is judged any more: such a branch is marked as doubtful, and goes on only with an option. The rest is as of 0.5.1.

**Found by.** A model's reading of 0.5.0.

**How it showed.** 0.4.0 ran a model with tiny releases, which it rounded. A branch set `U` to 0.5, and a plain branch of that followed. 0.5.0 refused the first two, and
went on with the third.

**Cause.** A branch's folder has its own parameters and its origin's, and only those were judged.

**Fix.** For a line that began before 0.5.0, the origins' folders are judged too, as far as they are in their place and hold the same runs.

The folder itself shows two origins ([bug 393](393-facts-of-two-branches-back.md)), and one of 0.3.0 none. If it shows that there is a further one, whose folder is gone, no file need
have the parameters at fault, and the branch's files are like those of a right one. It is then refused if other parameters could have brought its wiring a flaw: with a `tsodyks2_synapse`, or with learning from weights that may be 0.
The message names the missing folder. Once this release has gone on with a branch, it needs no origin any more.

**What remains.** That refusal also meets right runs, which are nearly all of them; no rule can tell the two apart. And 0.3.0 left nothing in its copy of the model that shows a branch, so a later branch
of that takes it for the first run. Refusing every branch of every run of 0.3.0 would close that gap, and lock out still more.

**Test.** `tests/cli/test_flawed_origins.py`. One of its tests is expected to fail, and shows the refusal of a right run.
