# Bug 2606: a target's higher priority was ignored

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** When both spikes met in a step, the source's block read the target's trace without that spike.

**Cause.** Only the other order of priorities was refused.

**Fix.** It is refused if the source's block reads a trace of the target. Otherwise the rule runs in the order that its text asks for. Giving the source's block that spike would need another look-up in the engine, the replay and the reference, for a form that the manual never had and that NESTML 9.1.0 runs in the other order. See [the listed forms](../nestml-listed-forms.md).

**Test.** `NestmlSynapse.WhatIsNotSupportedIsRefusedByNameAndPlace`.
