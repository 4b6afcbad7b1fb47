# Bug 2610: a mistyped name was read as a unit

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `cm` for `Cm` and `GL` for `gL` counted as 1.

**Cause.** Any unit of two letters could stand alone, as in NESTML 8.

**Fix.** Only the usual units of neurons may, and those that the text's declarations have.

**Test.** `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
