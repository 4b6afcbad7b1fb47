# Bug 415: a deep copy offered an outdated spare of `run.json`

**Found by.** A model that tested the fixes of folders and saves.

**How it shows.** A run with a linked `model/` gets another `--duration` and is copied with `cp -aL`. The copy loses its `run.json`, and the advised `cp` brings the earlier duration back.

**Cause.** The copy's `model/` took files again, so the first fix of [bug 384](384-stale-spare-of-run-json.md) missed it.

**Fix and test.** Those of that bug.
