# Bug 2614: bounds in a function did not limit a normalization

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** With two `if ...: return bound` in a row, a round left 0.25 although the floor was 1.

**Cause.** An early `return` gave selections that `outcomes_of` did not know. So did `not`.

**Fix.** What follows an `if` that returns becomes its `else`, and `not` swaps the two values. If the weight may be held in a form that is still unknown, a normalization is refused.

**Test.** `NestmlSynapse.ALowerBoundIsNoUpperOne`, `NestmlSynapse.ABoundInAnotherFormIsNoted`, `test_a_normalization_refuses_a_bound_that_it_cannot_know`.
