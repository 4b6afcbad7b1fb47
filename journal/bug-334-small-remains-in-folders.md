# Bug 334: small remains of bugs 252, 280, 286, 288, 289 and 290

**Found by.** A model that tested those fixes. That of 252 caused the first.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A run with a write-protected `model/` could not go on. | The spares are written there. | It does without them, as when `model/` is a link. |
| `spikes` gave an empty record of a killed run whose disk was not mounted. | Only commands that run looked at the links. | Readers of the record do too. |
| `weights` and `branch` called a killed run without its mark unsaved. | Only a report showed the loss. | A checkpoint shows it too. |
| A flawed branch went on if an origin's `checkpoints/` or `record/` was removed. | The origin was recognised by its saved checkpoint. | Any segment or part will do. |
| A link to a fresh disk "already holds a run". | It has `lost+found`. | That name does not count. |
| `run --resume` did not say how to put a lost `run.json` back. | Its refusal came before that of `resume`. | It gives the command. |
| A file of the user's with a spare's name was overwritten. | Nothing looked before an upgrade. | An earlier release's folder with such a file is refused unchanged. |
| A run and a `reference` could share a linked `record/`, and a fresh disk "already holds a record". | A reference made no claim, and took any name for a record. | It claims too, and only a record's names count. |
| A run with links was moved, and copied with `cp -a` before any command. Extending the copy removed the original's checkpoints. | Both have the same bytes, and the noted path names neither. | The note has the folder's inode too. A folder with a link and another inode is refused, unless the original is in its place and has other files. |

**Cost.** A move to another file system, or a restored backup, looks like a copy. With links it is refused, and the message gives the `rm` after which it goes on.

**What remains.** A copy that is made before any command has run with the link has no note. Noting every folder, linked or not, mended that for folders of 0.5.1, and was undone:
the new file changes what the drawn tests remove, and one such draw (`run.json` and three more names) left a folder that was refused as foreign. An earlier release's folder has no note in any case.

**Test.** `tests/cli/test_folders_short_of_a_file.py`, the last of `test_flawed_origins.py` and of `test_foreign_files.py`, and the last six of `test_linked_folders.py`.
