# Bug 1426: the first file brought a removed stimulus back

**Found** before 0.9.0 by the model that wrote the [rule](../whole-model.md).

**How it showed.** `--set` removed a stimulus, a branch was made from a copy, and a further one from the first file. It had the stimulus again, and listed it as new. Removed keys and recorders came back too.

**Cause.** Where the origin's file was of no help, only the values that the origin has were asked for.

**Fix.** Sections and keys that only the new file has are asked for too.

**Test.** `TheFirstFileBringsNothingBackThatACopyLacked` in `tests/model/whole_model_test.cpp`.
