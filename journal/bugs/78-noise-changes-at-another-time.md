# Bug 78: a `noise_generator` changed early, or went on after it was switched off

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** Potentials were up to 12 mV from NEST's within one `dt` of a change.

**Cause.** The old section was kept until its next draw only if it could be paired with the new one, and was then out of
reach of later changes.

**Fix.** See bug 31. The held draw has the old mean and the same random numbers, but the new window, weight and delay. A
generator that gets a new target draws at once, as in NEST.

**Test.** `tests/data/pynest/changing_noise.py`, beside what NEST prints for it.
