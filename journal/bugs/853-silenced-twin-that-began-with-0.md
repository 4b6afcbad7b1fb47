# Bug 853: silencing a later twin whose rates begin with 0 shifts the first one's train

**Found by.** A model that had not written the code, testing the last fixes of 0.8.0.

**How it showed.** Twins had different delays, and the later one had the `rate_values` 0 and 200. A branch set both to 0, and the untouched first twin kept 7 of its 244 spikes. Release 0.7.1 keeps all.

**Cause.** Since the fix of bug 830, a silent twin's turn is as if none of its rates were 0. That is earlier than its turn in the origin, and can be before the first twin's.

**Open.** Silence it with a rate of 1e-9, or give the twins equal delays. The stored key that [bug 794](794-changed-twin-shifts-the-others.md) needs should mend this too.

**Test.** `test_a_silenced_twin_whose_rates_began_with_0_stays_behind_the_first` in `tests/cli/test_draws.py`, an expected failure.
