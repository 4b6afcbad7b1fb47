# Bug 1412: a branch from old disks began at their step in silence

**Found** by the model that put the witness into the launcher, by reading. 0.8.2 has it too.

**How it showed.** A backup of a run's disk was branched without `--from-step`. The branch began at the backup's step, although the run had saved further.

**Cause.** Only `run()` asked a witness, and a branch has a record of its own.

**Fix.** `branch` reads the origin's record, and needs `--accept-lost-steps` or `--from-step` if that names a later step. If the witness is out of reach, as for results on a laptop, it says so and goes on. A branch takes nothing from its origin.

**Test.** `test_a_branch_from_old_disks_needs_the_users_word` in `tests/cli/witness/test_witness.py`.
