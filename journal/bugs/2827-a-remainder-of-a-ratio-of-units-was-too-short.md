# Bug 2827: a remainder of a ratio of units was too short

**Found by.** A model that tested the fixes of bugs 2600 to 2615 and had not written them.

**How it showed.** `(t / s) % 1` had a period of 1 ms. 0.10.0 refused to assign it.

**Cause.** The divisor was converted to the dividend's unit, and a plain number keeps its value in any unit without a dimension.

**Fix.** Such a dividend becomes a plain number first.

**Test.** The table of expressions in `tests/nestml/neuron_test.cpp`.
