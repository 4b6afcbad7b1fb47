# Bug 1764: in NESTML, a value in s or nA that met a plain number was 1,000 times too small

**Found by.** A tester, reading the code that NESTML 9.1.0 generates. No release had it.

**How it showed.** For a `real` x, `x = two * 1 nA` gave 2 here and 2,000 there.

**Cause.** Where only one side has a dimension we took the number as it stands, but NESTML first converts a literal to NEST's unit.

**Fix.** That is refused for the units that NEST does not use, as declarations in them are.

**Test.** `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
