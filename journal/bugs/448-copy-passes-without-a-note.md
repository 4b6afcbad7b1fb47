# Bug 448: a linked folder's copy passed if its note was empty, missing or damaged

**Found by** a model that tested the folders. It is a remainder of bug 334.

**How it showed.** A folder with a linked `checkpoints/` was refused, the user ran the advised `touch` or `rm`, and then took a copy with `cp -a`. Later the copy went on with status 0, and removed the
original's checkpoints. One damaged byte in the note did the same.

**Cause.** The user's word was an empty or missing file, which a copy inherits. And any note that could not be read counted as that word.

**Fix.** A begun run with a link goes on only with a note of its own, or with the user's word, which is now the folder's inode. The note is written before `run.json`, also where a new machine
gets the model, so that no kill leaves a run without one.

**Cost.** With a link, a lost or damaged note means one refusal, whose message gives the command. A copy that is taken between the word and the next command still passes if it gets the very same inode,
as on a cloned disk.

**Test.** `test_a_copy_of_a_folder_without_its_own_note_never_writes_into_its_files` in `tests/cli/folders/test_linked_folders.py`.
