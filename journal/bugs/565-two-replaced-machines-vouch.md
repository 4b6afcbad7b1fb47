# Bug 565: two replaced machines vouch for each other

**Open.** **Found** in the manual's limits, and shown on 0.7.1 by a model that had not written the code.

**How it shows.** Two of three machines are cut off together and replaced. Their successors save and go down, and the third machine loses its disk. When the cut ends, the run goes on from the old machines' step.

**Cause.** To the old two, that is one lost disk of three, which must heal by itself. Knocks do not help, since a machine that is being repaired is silent too.

**What was tried.** Leases and a new secret each end it [in simulation](../replaced-machines.md), and neither is built. With `--evict-after`, the replacement is now refused until the user accepts it. Without, it prints a notice.

**Test.** `tests/cli/test_replaced_machines.py`: `two_of_them_take_no_step_back`, an expected failure.
