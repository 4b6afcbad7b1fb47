# Bug 66: a failed export through a link destroyed the earlier one

**Found by.** A model that tested the inputs and outputs of 0.4.0 independently.

**How it showed.** On a full disk, the link's target was left with a part of the new export.

**Cause.** A link was written directly, like a device.

**Fix.** Links are followed, and the draft is made beside the last target. Following all of them would break `--output
/dev/stdout` with a redirection, so a link in `/proc` is still written directly.

**Test.** `tests/cli/results/test_whole_exports.py`: the first two tests.
