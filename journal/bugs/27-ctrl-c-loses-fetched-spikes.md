# Bug 27: Ctrl-C while a `Simulate` fetched its spikes lost them

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** The clock counted the time, and the recorder never got its spikes.

**Cause.** The clock moved before the spikes were fetched.

**Fix.** A `Simulate` first simulates and fetches, which changes nothing that a script sees. Then it moves the clock and
hands the events out, and a SIGINT waits for the end of that.

**Test.** `tests/python/test_nest_interrupts.py`, with the signal after each part of a `Simulate`.
