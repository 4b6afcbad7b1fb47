# Bug 2587: dopamine weights differed from NEST's within a slice, or after a new `deliver_interval`

**Found** in 0.10.0 by a model that tested it and had not written it.

**How it showed.** A weight that was read 0.9 ms after a visit was 5.0208, and NEST's 5.0157. After a shorter `deliver_interval`, a new `b` was accepted between two visits, and a weight ended at 9.49 in place of 11.88.

**Cause.** The program gave the weights of the present step. The client worked out NEST's last visit from the present interval.

**Fix.** `scripts_step` is the step that a script reads and sets a synapse at: the last slice's end, or its source's spike in that slice once this has passed. A new interval is refused unless both agree on whether the last slice had a visit, so nobody needs its history.
A catch-up forgets that state, so weights are refused within the one slice that follows each.

**Test.** `dopamine_visits.py`, and two tests of refusals in `test_nest_dopamine.py`.
