# Bug 2609: a port beside a plain number was 1,000 times NESTML 8's

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `x += spikes` added 3, where NESTML 8.3.0 adds 0.003.

**Cause.** Only units with one of six dimensions counted as rescaled, so 1/s passed.

**Fix.** A unit now carries the factor that NESTML's code applies to it, and one with such a factor may not meet a plain number. See [the listed forms](../nestml-listed-forms.md).

**Test.** `Nestml.WhatIsNotSupportedIsRefusedByNameAndPlace`.
