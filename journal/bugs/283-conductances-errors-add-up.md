# Bug 283: the errors of `iaf_cond_exp` added up beyond their bound

**Found by** a model that tested 0.5.0 against the equation and NEST.

**How it showed.** With 59.9 nS in every step, far below the threshold, V was 0.00008 mV from the equation, for a stated 0.00005.

**Cause.** The tolerance of bug 60 held for one step. Errors of one sign add up over the membrane's effective time constant, here 20 steps.

**Fix.** An error fades at the step's total rate, so the tolerance is now at most 3.5e-5 mV times that rate. Steps are checked from half the former
roughness on: in 200,000 random states, an unchecked step's error would add up to 7.0e-5 mV at the old limit, and 3.5e-5 at the new one. The case is
now within 5e-6 mV. A step within the new tolerance keeps its bits.

A stored run keeps the tolerance of its edition. Refusing it would have locked out every large run with this model, since only simulating again shows
whether it met such steps, and no spike was seen to differ.

Two other reported cases, 0.00013 and 0.00066 mV from NEST, are NEST's own error, and belong to what remains of bug 60.

**Cost.** Steps near the old limit, about 100 to 150 nS with the defaults, are now halved once.

**Test.** `Conductances.FollowTheEquationWhenTheErrorsOfManyStepsAddUp`, which also holds a stored run to its old error.
