# Bug 286: a link to a wiped disk blocked every resume

**Found by.** A model's reading of 0.5.0.

**How it showed.** One machine's `checkpoints/` was a link to a folder that was gone. All machines exited with 3 and "File exists", and advised the same `resume`.

**Cause.** The run tried to make a folder where the link stood.

**Fix.** That machine alone exits with 2 before it meets the others, names the target, and says to mount its disk or make the folder anew. The run does not make it
itself: if the disk is only not mounted, it would recompute in the wrong place.

**Test.** `test_a_link_to_a_wiped_disk_says_how_to_go_on` in `tests/cli/folders/test_linked_folders.py`. Release 0.5.0 fails it.
