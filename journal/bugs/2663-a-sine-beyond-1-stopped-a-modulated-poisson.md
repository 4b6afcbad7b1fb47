# Bug 2663: a sine beyond 1 stopped a modulated Poisson input

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `1 + sin(x)` was below 0 at its trough, so the draw was NaN.

**Cause.** The series may exceed 1 in its last digit. Expressions and sinusoidal generators already cut that off.

**Fix.** `sin` and `cos` are held within 1. `tan` and `random_normal` keep their bits.

**Test.** `Nestml.ASineStaysWithinOne`.
