# Bug 76: a multimeter's new window kept samples of the trial before

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The second trial began with a sample that lay outside its window.

**Cause.** NEST judges a slice's samples when the next slice fetches them. Here the window changed at the present step.

**Fix.** It changes where the last slice began. If that takes in steps which were not sampled, the simulation since the
last change is repeated.

**Test.** `tests/data/pynest/recorders.py`, beside what NEST prints for it.
