# Bug 284: small differences from NEST

**Found by.** A model that tested what a modeller gets from 0.5.0.

**How it showed.** At a resolution of 0.3 ms, a plain `voltmeter` was refused, where NEST samples every 1.2 ms. And a
`one_to_one` without autapses gave an array's weights to other pairs than NEST does.

**Cause.** NEST rounds the default interval up, while it still reads as 1. And it uses no value for a pair that
`one_to_one` leaves out, so the later pairs of that thread get the values of earlier ones.

**Fix.** Scripts and `from_nest` round the interval as NEST does. An array that NEST would shift is refused by name,
since its result there depends on the threads and is hardly what the script means. The find also showed that NEST ignores
some changes between two `Run`s. That is [bug 368](368-change-between-runs.md).

**Test.** `tests/data/pynest/defaults_and_delays.py`, beside what NEST prints for it, and
`test_values_that_nest_would_shift_past_a_left_out_autapse_are_refused`.
