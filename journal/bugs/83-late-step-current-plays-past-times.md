# Bug 83: a step current that was created late played its defaults' past times

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** It sent 300 pA at once, where NEST sent nothing before the next time.

**Cause.** Which times are past was worked out when the defaults were set.

**Fix.** It is worked out at `Create`.

**Test.** `tests/data/pynest/changing_noise.py`, beside what NEST prints for it.
