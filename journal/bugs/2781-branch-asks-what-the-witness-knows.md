# Bug 2781: after a crash in a save, `branch` asks for `--from-step` although all disks are there

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** The origin crashed in a save, or gave up on its witness. `branch` then asked for the step, which the manual allowed only if a disk was lost or old. With `--evict-after`, the earlier of its two proposals was refused with advice that could not help.

**Cause.** A disk that has its part of a later step than its mark cannot know whether another disk has marked that. The witness knows, and was not asked.

**Fix.** If the witness names either step, the branch begins there. The question remains for an origin without a witness, and for a script's run. The refusal of an earlier `--from-step` now names its remedies.

**Test.** `the_witness_tells_a_branch_whether_a_crashed_save_counts` in `tests/cli/witness/test_witness.py`.
