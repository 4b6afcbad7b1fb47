# Bug 144: `status` mistook hard-linked copies, and live runs of 0.2.1

**Found by.** A model that tested the folders of 0.4.0 independently; the second half stood in earlier records.

**How it showed.** A copy by `cp -al` was `running` and in use while the original ran. A live run of 0.2.1 was `failed`.

**Cause.** The lock and the status files are reused in place, and did not say which folder they are of. Status files of
format 1 were not read.

**Fix.** A status file ends with its folder's inode, and one with several names counts only there. Members also lock a
byte that stands for their folder. A start gives up a lock or status file that it shares with another folder, and makes
its own. Format 1 is read. Beside an original that an earlier release is running, a copy still seems in use.

**Test.** `tests/cli/folders/test_copied_folders.py`: `test_a_copy_by_hard_links_is_a_folder_of_its_own`;
`Status.ALiveRankOfTheFirstFormatIsSeen`.
