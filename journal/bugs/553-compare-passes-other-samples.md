# Bug 553: `compare` says "equal" though a branch's samples are missing or differ

**Found by.** A model that had not written the code, testing the readers of results of 0.7.1.

**How it showed.** Runs with 1,000 and 6,000 samples were equal without a note, and so were two branches whose origins had other potentials.

**Cause.** It took each run's last recorders for those of its whole past, and dropped the other samples.

**Fix.** It merges all stored samples of both runs by step, id and quantity, and counts those without a partner. Its note gives those counts. A first version crashed on a branch without recorders, whose synapse types had not been read.

**Test.** `test_compare_counts_what_random_chains_of_branches_do_not_share` and the two tests after it, in `tests/cli/results/test_readers_of_histories.py`.
