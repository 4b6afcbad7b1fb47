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
| A run with links was moved, and copied with `cp -a` before any command. Extending the copy removed the original's checkpoints. | Both have the same bytes, and the noted path names neither. | The note has the folder's inode and time of birth too. A folder with a link is refused unless they are its own. |
| A run got a link, and was copied before any command. | Only folders with links were noted. | Every folder is. An earlier release's has no note, so with a link it is refused until the user makes an empty one. |
| A copy got a link to files of its own, and was copied in turn. | A copy passed if its original had other files. | That exception is gone. |
| Where files have no time of birth, a copy got its original's inode. | Nothing else was compared. | The last change of `lock` stands in: no copy keeps it, and nothing writes there. |

**Cost.** Each folder has one more small file. With links, a move to another file system, a restored backup and an upgrade are refused once, and the message gives the command after which
the folder goes on. Without times of birth, so is a folder after a `chmod -R`.

**What lost.** Comparing a folder's birth with its files' times would spare most upgrades the refusal. But `cp -r` gives a copy new times, and once the original has gone on, the linked files are newer than both.

**Test.** `tests/cli/folders/test_folders_short_of_a_file.py`, the last of `test_flawed_origins.py` and of `test_foreign_files.py`, and the tests of copies in `test_linked_folders.py`.
