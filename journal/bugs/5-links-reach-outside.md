# Bug 5: links in a received folder reached outside it

**Found by.** A model that tested the MPI and Slurm jobs of 0.4.0 independently.

**How it showed.** With `status` or `lock-probe` as a link, `resume` emptied another folder or overwrote a file.

**Cause.** These names were opened and listed through links.

**Fix.** A link in place of a name that is written in place, or written into, is refused by name, and such files are
opened with `O_NOFOLLOW`. A status file that is a link is made anew. A repair replaces a linked `model`, and not its
target.

**Test.** `tests/cli/folders/test_foreign_files.py`: `test_no_link_in_a_received_folder_leads_outside`.
