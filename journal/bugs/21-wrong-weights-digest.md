# Bug 21: a kill at the end gave a wrong `weights_digest`

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster, and again in that of the disks.

**How it showed.** With `--checkpoint-every never`, a rank was killed while the report was written. The run finished with the right record
and another digest.

**Cause.** The recovery finds the finished run and loads no state, so the new rank has no weights, and added 0 to the sum. The writer of the
report asked only whether it had a digest itself.

**Fix.** The ranks also count those that have none, and the digest is left out unless all have one. Recomputing the whole run for a figure
of the report was not worth it.

**Test.** `tests/cli/saving/test_endings.py`: `a_rank_that_ends_without_its_weights_spoils_no_digest` holds the report's sync during the kill.
