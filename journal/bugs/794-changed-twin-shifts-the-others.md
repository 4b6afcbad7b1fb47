# Bug 794: a change of the first Poisson twin shifts the others' trains

**Found by.** A model that had not written the code, testing the fixes of kept runs and models.

**How it showed.** Twins had delays of 1 and 3 ms. A branch set the first one's rate to 0, and the other's train came 2 ms earlier.

**Cause.** A lone Poisson train is drawn by the step of arrival, and must keep those bits. So twins that are to send the same spikes ([bug 661](661-twins-depend-on-their-order.md)) go by the first one's delay.

**Fix.** Release 0.8.0 only let a silent twin keep its turn. It still shifted the others if the first was removed, or got another delay or a later start.
Now such a branch [stores the origin's first twins](../first-twins.md). A branch of 0.8.0 with a shifted train must be accepted, and then keeps that release's trains.

**Tests.** `tests/cli/branches/test_branch_twins.py`, and the cases `delayed*` in `tests/cli/releases/test_earlier_mistakes.py`.
