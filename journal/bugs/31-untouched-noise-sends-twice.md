# Bug 31: changing one of several `noise_generator`s doubled the others' current

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** An untouched generator's neuron got 600 pA for 300, until the next draw.

**Cause.** Old and new sections were paired by their first generator, so the shared one was held for the changed
generator while the others began anew.

**Fix.** Sections are no longer paired. One that is not wanted any more stops at once, and leaves its last draw with
each of its connections (`held_noise.py`). A new section first sends what its connections hold.

**Test.** `tests/data/pynest/changing_noise.py`, beside what NEST prints for it.
