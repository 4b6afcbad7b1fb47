# Bug 160: an off-grid time that ended in half a microsecond came a step early

**Found by.** A model that tested the clients of 0.4.0 independently.

**How it showed.** 1.0005 ms was sent at 1.0 ms, and in NEST at 1.1.

**Cause.** Times were rounded to tics with halves to even.

**Fix.** One function rounds all times as NEST does.

**Test.** `tests/data/pynest/defaults_and_delays.py`, beside what NEST prints for it.
