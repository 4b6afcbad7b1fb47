# Bug 1240: a removed stimulus hides a split

**Found** in 0.8.2's tests by a model that had not written the code. It came with the fix of [1150](1150-renumbered-stimuli-lose-a-set.md), and was never released.

**How it shows.** The origin has a drive without a name, with `--set stimulus.0.rate=9000`, and a kick that is over. A branch's file splits the drive at 50 ms and removes the kick. The later part runs at the file's rate, with status 0. If the kick stays, `branch` asks.

**Cause.** `is_sure` looked for the other part of a split only among new sections. The later part had been paired with the kick, by a guess that was itself in doubt.

**Fix.** A paired section may be the other part too, if the split stimulus is a rival to its pair. Taking every section in doubt was not built: two pulses that both get a new rate would hold each other in doubt, though their times tell them apart.

**Test.** `ARemovedStimulusHidesNoSplit` in `tests/model/inheritance_test.cpp`, and the second sweep of drawn edits there. The sweep found this bug only once it drew stimuli without a `stop`. With one, each part shares a time with the original, and they are rivals anyway.
