# Bug 1307: `min_delay` before a finer `resolution` differed from NEST's

**Found** in 0.8.2 by a model that had not written the code, in its check against other systems.

**How it showed.** A `min_delay` of 0.7 and then a `resolution` of 0.025 gave 0.675, and 0.6 in NEST. So a multimeter had other samples at a call's end.

**Cause.** The given limits were kept, and rounded at each use. NEST's `DelayChecker` keeps the rounded ones, and rounds those again for each new resolution, also before new limits of the same call.

**Fix.** The same. 1,500 random sequences of up to three calls then gave the limits and errors of NEST 3.11.

**Test.** The lines of `tests/data/pynest/calls.txt` that set both.
