# Bug 2900: a script's run waits for a recovery's copies

**Found** while mending [bug 614](614-a-lost-disk-costs-minutes.md), of which it is a rest. **It is open.**

**How it shows.** After a lost disk, a script's run stands until all copies are back. At the target's load, that takes over 200 s by calculation. It also waits while a recovery reads the record and the kept steps.

**Cause.** `SteeredEngine::on_recovered` puts the script's logs right, and must come after the marks and before the first interval. So such a run does not [simulate ahead](../simulating-before-the-copies.md).

**What was tried.** Nothing. It could go ahead through the changes that its log already has, if it wrote no answer meanwhile.

**Test.** `test_a_script_simulates_while_its_recovery_checks_the_slices` is an expected failure.
