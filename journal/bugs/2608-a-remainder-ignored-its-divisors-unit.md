# Bug 2608: a remainder ignored its divisor's unit

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `t % (1 s)` had a period of 1 ms. `V' = 0.1 nA` was read as 0.1 per ms.

**Cause.** Both bypassed `Interpreter::converted`.

**Fix.** Both go through it, so a unit is converted or refused.

**Test.** `Nestml.ExpressionsHaveTheirValuesAsConstantsAndInAStep`, `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
