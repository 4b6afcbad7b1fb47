# Bug 1123: a mending after the end reported an earlier step's `weights_digest`

**Found** in the tests of 0.8.2 by a model that had not written the code, in its histories of operators' commands.

**How it showed.** A learning run with brief checkpoints was extended with `--checkpoint-every never`, while a record file and a whole checkpoint decayed on one disk. The report had the digest of the last checkpoint's weights. The record was right.

**Cause.** The recovery at the end replayed in the engine to make that checkpoint whole, and loaded no state afterwards. The engine told by its clock alone whether it had the last step's weights.

**Fix.** The engine notes a replay until a state is loaded, and gives no digest in between. The report then lacks it, as after any other completion without the state.

**Test.** `Replaying.LeavesNoDigestOfTheWeightsUntilAStateIsLoaded`.
