# Bug 699: `compare` left out samples that both runs have

**Found by.** A model that had not written the code, testing the fixes of the readers.

**How it showed.** A branch added a name to `record_from`. `compare` then called it equal to a run whose early potentials differed from its origin's, and said only that it had left samples out.

**Cause.** A sample names its recorder by a digest, and only the two last models were asked what that stands for.

**Fix.** What a branch keeps of its origins' recordings now includes their multimeters' quantities. A branch of an earlier release has them for its direct origin only, and older samples are counted as left out.

**Test.** `test_compare_pairs_an_origins_samples_after_a_branch_has_added_a_quantity` in `tests/cli/results/test_readers_of_histories.py`.
