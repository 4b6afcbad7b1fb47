# Bug 2846: a repeated command erases an earlier release's `weights_digest`

It is what the fix of [2679](2679-a-repeated-command-erases-the-weights-digest.md) left.

**How it shows.** Release 0.10.0 has finished a learning run with `--checkpoint-every never`. Its command is repeated with this release, and the new report lacks `weights_digest`.

**Cause.** That run has the digest only in its report, which each command removes as it starts.

**Fix.** Such a report is first copied to `report.json.earlier`. A later report of the same step and record takes the digest from there.
A key in `run.json` was the other way, but machines that share a folder would have overwritten it with what they had read before.

**Test.** `test_a_repeated_command_keeps_the_digest_that_an_earlier_release_reported` in `tests/cli/saving/test_final_digest.py`.
