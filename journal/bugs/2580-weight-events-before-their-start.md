# Bug 2580: a script's run recorded weight events while their recorder was closed

**Found** by a model that tested 0.10.0. Another found that it also fills the memory.

**How it showed.** A kept run had events from before the recorder's `start`. With other delays, the script ended with "a sample of step 985 was recorded in another interval". After the recorder's `stop`, the simulator grew by 3 GB in 4.5 s.

**Cause.** The last slice of a call opens the multimeters' windows, as NEST needs. It opened those of all recorders, and then delivered the spikes that were waiting.

**Fix.** It opens only multimeters. The surplus events lie before the `start`, so `traces --from` leaves them out of a stored run, and `compare` now names them.

**Test.** `tests/python/test_nest_measurements.py`.
