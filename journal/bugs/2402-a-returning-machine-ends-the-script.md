# Bug 2402: a mistake in a returning machine's command ended the script

**Found** before any release, by the model that tested [spares for scripts](../spares.md#scripts), when it took an evicted machine back.

**How it showed.** The machine's new command had an `--out`, and the script's had none. It waited without a word of that, and the first `Simulate` after the next `ResetKernel` raised `InputError`.

**Cause.** The crew takes any machine's bad input for the script's. That is right at the first start, before anything has been computed.

**Fix.** A machine that was taken back and refuses a run is left out again, with its reason, and the run starts without it.

**Test.** `test_a_machine_that_comes_back_with_a_wrong_command_does_not_end_the_script` in `tests/python/test_nest_spares.py`.
