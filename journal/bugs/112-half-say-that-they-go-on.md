# Bug 112: half of the machines said that they went on

**Found** in the records of 0.4.0, and shown by a model that tested the running cluster.

**How it showed.** One of four machines died, and another was paused just before the eviction. The other two said that they were going on,
and never simulated.

**Cause.** A machine can always fall silent between its last answer and the decision, and the message came with the decision.

**Fix.** A launcher says "trying to go on" then, and "going on" once all ranks of the generation have joined.

**Test.** `tests/cli/evictions/test_majorities.py`: `half_of_the_machines_never_say_that_they_go_on` pauses the second machine while the decision is
synced.
