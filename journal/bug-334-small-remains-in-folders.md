# Bug 334: small remains of bugs 252, 280, 286, 288, 289 and 290 (one is open)

**Found by.** A model that tested those fixes. That of 252 caused the first.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A run with a write-protected `model/` could not go on. | The spares are written there. | It does without them, as when `model/` is a link. |
| `spikes` gave an empty record of a killed run whose disk was not mounted. | Only commands that run looked at the links. | Readers of the record do too. |
| `weights` and `branch` called a killed run without its mark unsaved. | Only a report showed the loss. | A checkpoint shows it too. |
| A flawed branch went on if an origin's `checkpoints/` or `record/` was removed. | The origin was recognised by its saved checkpoint. | Any segment or part will do. |
| A link to a fresh disk "already holds a run". | It has `lost+found`. | That name does not count. |
| `run --resume` did not say how to put a lost `run.json` back. | Its refusal came before that of `resume`. | It gives the command. |

A file of the user's with the name of a spare is overwritten; the changelog says so.

**What remains.** A run with links is moved, and copied with `cp -a` before any command has run in the new place. Extending the copy then removes the original's checkpoints. Both folders have the same
bytes, and the noted path names neither. An inode would tell them apart, but not a copy from a move to another file system, which must go on.

**Test.** `tests/cli/test_folders_short_of_a_file.py`, the last of `test_flawed_origins.py`, and the last three of `test_linked_folders.py`, of which one is expected to fail.
