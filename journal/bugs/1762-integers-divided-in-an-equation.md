# Bug 1762: a quotient of integers lost its fraction in a NESTML equation

**Found by.** A tester, comparing with NESTML 9.1.0. No release had it.

**How it showed.** With an integer `n` of 2, `c' = -c * (1 / n) / tau` did not decay at all. The same held in inlines that an equation reads.

**Cause.** NESTML divides integers as C++ does in statements and functions, but equations pass through SymPy. We cut the quotient everywhere.

**Fix.** Equations and kernels keep the fraction. NESTML still cuts it off where SymPy's result is again a quotient of integer variables, as a kernel's factor `n / m` is.

**Test.** `Nestml.AQuotientOfIntegersKeepsItsFractionInAnEquation`.
