# Bug 836: an empty folder was made through a link that had just appeared

**Found by.** A test of the project, which failed once on a busy machine.

**How it showed.** `checkpoints` was replaced by a link while the run went on. The run ended, but left an empty folder where the link led.

**Cause.** The link came between the check and the call. Only a new file was checked again afterwards.

**Fix.** A new folder is too, and is removed if it is empty. A rename or a removal can still meet a link in that moment.

**Test.** `test_a_link_that_appears_while_a_folder_is_made_leaves_nothing_behind` in `tests/cli/folders/test_linked_folders.py`.
