# Bug 233: a leaver's folder from 0.4.0 had this release's right steps refused

**Found by.** A model that tested the fix of bug 193.

**How it showed.** After the upgrade a right run met strong input, and the next `resume` called its results wrong.

**Cause.** The leaver's old `run.json` had all saved steps judged again, whoever had simulated them.

**Fix.** That of [bug 216](216-steps-beyond-the-mark.md): only the steps in files of earlier releases are judged.

**Test.** `test_an_old_leaver_does_not_make_this_releases_steps_suspect` in `tests/cli/releases/test_earlier_releases.py`.
