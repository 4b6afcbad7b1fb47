# Bug 2602: a release in the state lost the projection's weight

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** With `w_eff = w * (1 - used)` and `emit_spike(w_eff)`, a weight of 40 delivered 1.

**Cause.** The variable that is passed on was taken for the weight, even if the block overwrote it unread or another had `@nest::weight`.

**Fix.** Both are refused, and the message says to declare the variable in the block. Taking `w` instead would change what a stored run's checkpoint holds, so that its weights could not be read. See [the listed forms](../nestml-listed-forms.md).

**Test.** `NestmlSynapse.AVariableThatOnlyHoldsWhatIsPassedOnIsNotTakenForTheWeight`.
