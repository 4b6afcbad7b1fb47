# Bug 16: hosts with different origins branched together

**Found by.** A model that tested the operator's work on the folders of 0.4.0 independently.

**How it showed.** One host's origin was an earlier warm-up with another gain. All exited with 0, and it scaled its
weights by another factor.

**Cause.** The hosts compared only the branch's model.

**Fix.** They compare the whole identity. Among new runs that differ, the first host's counts, also if another's origin
has gone further. A
stored branch's machines compare the gains in their `saved-with.toml`, so one that 0.4.0 has mixed is refused on its hosts.

**Test.** `tests/cli/folders/test_identity.py`: `test_a_machine_with_another_branch_is_turned_away`.
`tests/cli/releases/test_upgraded_clusters.py`: `test_a_branch_whose_machines_differed_does_not_go_on`.
