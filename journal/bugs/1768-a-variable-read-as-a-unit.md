# Bug 1768: in NESTML, a variable's name was read as a unit

**Found by.** A tester. No release had it.

**How it showed.** `onCondition(V >= V_th)`, mistyped for `V_m`, compared one volt and fired in every step. After `b, g real = 3`, the `g` of `1 mV * g` was a gram.

**Cause.** Any undeclared name could be a unit, as in NESTML 8. And the list of declared names, which ends a number's unit, had only the first of each line.

**Fix.** Of the units with one letter, only `s` may stand alone. The list has all names of a declaration.

**Test.** `Nestml.AVariableInAListIsNoUnit` and `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
