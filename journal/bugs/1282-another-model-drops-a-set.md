# Bug 1282: another model drops the `--set` of a stimulus without a name

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it shows.** The origin has `--set stimulus.0.neurons=2`. A branch's file changes only the model of that stimulus, which has no name. It then reaches all neurons, and `branch` has not asked.

**Cause.** Without a name, sections of two models are never paired. Both were in doubt, but between two models `branch` asked only for keys that the file has.

**Fix.** If both have the same target and one of them has no name, `branch` asks for every changed key that the new model knows. Keeping the value would be a guess, since a replacement has the same text. So such a replacement now needs `--set` once too. No accepted branch gets other bits.

**Test.** `AnotherModelWithoutANameIsAskedForAValueThatTheFileLacks` in `tests/model/inheritance_test.cpp`.
