# Bug 2748: a former first machine gave the answer to an earlier change

**Found** by a model that tested scripts that go on, and had not written them.

**How it showed.** A script simulated, set weights to 10 and read them, on the machines A, B and C. With 30 for 10, it ran on B, C and A. On A, B and C again, it printed the mean for 10, with status 0. No release had this.

**Cause.** The second job replaced A's log, but left A's answers. The two were paired only by the number of entries.

**Fix.** Each answer stores the log's checksum that it rests on, in 16 more bytes. A file of answers counts only up to the first that the folder's log contradicts.

To cut the answers along with the log would have needed to know whether a machine shares the first one's folder. Answers that 0.10.0 stored after the last events get theirs from an entry that the next start appends.

**Test.** `tests/python/test_nest_missed_jobs.py`: `a_former_first_machine_gives_no_answer_to_a_change_that_was_taken_back` and `nor_does_one_with_answers_of_release_0_10_0`.
