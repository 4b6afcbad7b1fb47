# Bug 28: after Ctrl-C, a change acted at another time than the clock said

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** A current that was switched off at 100 ms acted until 6,584 ms.

**Cause.** The interrupted `resume` had saved its folder at a later step, from which the next branch began.

**Fix.** A stage knows where its run ends, or that this is unknown. Before anything else the runner goes back to the
script's clock, and repeats a stage whose run stands elsewhere. That costs the simulation since the last change.

**Test.** `tests/python/test_nest_interrupts.py`, with the signal after each part of a `Simulate`.
