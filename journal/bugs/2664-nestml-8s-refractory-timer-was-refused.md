# Bug 2664: NESTML 8's refractory timer was refused

**Found by.** A model that tested 0.10.0 and had not written it.

**How it showed.** `refr_t' = -1e3 * ms/s` barred half of NESTML 8's library.

**Cause.** Every ratio of units counted as one whose factor NESTML drops. But its code puts 1000 for `s`.

**Fix.** A ratio is accepted, with its factor, if that is the one that NESTML's code applies (bug 2609). Internals that read the state, and a port in `update`, are still refused by name, and the manual now lists both.

**Test.** `Nestml.ATimerMayHaveARatioOfTimesAsItsRate`.
