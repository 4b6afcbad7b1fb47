# Bug 794: a change of the first Poisson twin shifts the others' trains

**Found by.** A model that had not written the code, testing the fixes of kept runs and models.

**How it showed.** Twins had delays of 1 and 3 ms. A branch set the first one's rate to 0, and the other's train came 2 ms earlier. No release has it.

**Cause.** A lone Poisson train is drawn by the step of arrival, and must keep those bits. So twins that are to send the same spikes ([bug 661](661-twins-depend-on-their-order.md)) go by the first one's delay.

**Fix.** A silent twin keeps its turn.

**Open** if the first twin is removed, or gets another delay or a later start. The others' trains are then as random as before, but shifted. A fix needs the delay that counts as a stored key of each twin, which a branch would inherit. That was not tried.

**Test.** `test_a_branch_that_silences_the_first_twin_keeps_the_others_train`, and the expected failure after it, in `tests/cli/test_draws.py`.
