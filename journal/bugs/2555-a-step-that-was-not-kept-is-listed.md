# Bug 2555: a step that failed to be kept is listed as kept

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** One process could not make a folder while a step was being kept. The run stopped, but `status` listed the step as saved and kept. No branch could begin there, also after a `resume`.

**Cause.** Without a witness, the leader wrote the mark without waiting for the other processes' links. And `status` went by the folder's name alone.

**Fix.** Each disk notes the step as incomplete before it makes the folder. It removes the note once all processes have their files, and only then writes the mark. A recovery completes the step that it starts from, whatever `--keep-every` now says, and removes a later one that was interrupted.

**Test.** `AreNotListedUnlessTheyAreWholeWhicheverFolderTheDiskRefuses` in `tests/checkpoint/kept_steps_test.cpp`.
