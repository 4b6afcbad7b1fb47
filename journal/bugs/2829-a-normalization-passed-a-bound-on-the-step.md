# Bug 2829: a normalization passed a bound on the step

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** With `w -= min(b, w - Wmin)`, a round left 1 under a floor of 3, also in 0.10.0.

**Cause.** The search for unlisted bounds looked for chosen numbers. Here the number appears only when the weight cancels.

**Fix.** The new weight is worked out for each way through its choices, with three sets of values. If one way always gives the same number, and that is no known bound, a normalization is refused. So it is if the weight passes more than 12 choices, unless the block has both a floor and a ceiling. `status` names the stored runs.

**Test.** `NestmlSynapse.ABoundOnTheStepIsNoted`.
