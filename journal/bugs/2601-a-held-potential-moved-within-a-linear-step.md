# Bug 2601: a held potential moved within a linear step

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** With `integrate_odes(w)` in the refractory time, `w` saw a potential that went on rising within each step.

**Cause.** Each call used the propagators of the whole linear system.

**Fix.** A call whose variables read a held one gets a system of its own, with the held ones as constants. Other calls keep their bits. That is what NESTML's manual says. Its code does not always: for `y' = (x - y) / tau` with `integrate_odes(y)`, 8.3.0 generated the whole system's propagator.

**Test.** `Nestml.AVariableThatIsNotIntegratedStandsStillWithinTheStep`.
