# Bug 200: the halving of a step of `iaf_cond_exp` could stop by chance

**Found by** a model that tested the fix of bug 60.

**How it showed.** Six of 40,000 single steps with conductances of thousands of nS passed the bound, by up to 33 times.

**Cause.** Two estimates that were both off agreed within the tolerance.

**Fix.** Agreement counts only once a span is so short that its error cannot be far above the tolerance. That costs a few more halvings under such input.

**Test.** The case of 2,384 and 7,724 nS in `Conductances.FollowTheEquationAcrossTheThresholdAndUnderStrongInput`.
