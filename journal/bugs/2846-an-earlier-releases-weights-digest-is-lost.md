# Bug 2846: a repeated command erases an earlier release's `weights_digest`

**Open.** It is what the fix of [2679](2679-a-repeated-command-erases-the-weights-digest.md) left.

**How it shows.** Release 0.10.0 has finished a learning run with `--checkpoint-every never`. Its command is repeated with this release, and the new report lacks `weights_digest`.

**Cause.** That run has the digest only in its report, which each command removes as it starts.

**Fix.** None has been tried. The digest would have to be stored elsewhere before the report goes.

**Test.** `test_a_repeated_command_keeps_the_digest_that_an_earlier_release_reported` in `tests/cli/saving/test_final_digest.py` is a strict expected failure.
