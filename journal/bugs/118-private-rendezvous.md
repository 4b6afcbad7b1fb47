# Bug 118: a job's rendezvous kept a colleague out

**Found by.** A model that tested the MPI and Slurm jobs of 0.4.0 independently.

**How it showed.** After a job over TCP in a group's folder, no other user could resume the run.

**Cause.** The folder is private, since it holds a secret, and every start had to remove it.

**Fix.** A start that may not enter it renames it to `rendezvous.HEX.tmp`, which its owner can remove. Removing it at
the job's end would not have helped after a kill, or in stored folders.

**Test.** `tests/cli/folders/test_foreign_files.py`: `test_a_colleague_resumes_where_a_private_rendezvous_was_left`.
