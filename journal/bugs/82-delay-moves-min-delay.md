# Bug 82: a delay that was set by `GetConnections` moved `min_delay`

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** A voltmeter had 12 samples for NEST's 16. Drawn delays gave their distribution's bounds.

**Cause.** The extremes were those of the present delays' descriptions, where NEST only ever widens them.

**Fix.** `DelayRange` keeps the extremes of replaced delays, and looks at drawn ones unless another delay lies beyond their
bound or they are sure to reach it. A given `min_delay` and
`max_delay` are rounded outwards, as in NEST. Of 121 random scripts, two then still differed from NEST. Both set a
learning synapse's delay to a longer one, after which NEST's result is not that of a `Connect` with this delay; ours is.

**Test.** `tests/data/pynest/defaults_and_delays.py`, beside what NEST prints for it.

**Rules of any size.** In 0.5.0 a rule of over 20 million connections still counted with its bound, and a
`pairwise_bernoulli` of that size with its expected number. The program's hidden command `census` now draws a rule on all
cores and keeps only the count and the extreme delays. It serves small rules too. It costs one more pass over such a
rule's draws, before the first `Simulate` or at the first reading. `tests/python/test_nest_census.py` and
`test_min_delay_is_the_shortest_drawn_one_of_any_rule` show it.

**A rule that draws nothing** still counted with its delay, as a later test found. One that is expected to draw at most 100
connections is now counted first. `test_a_rule_that_draws_no_connection_has_no_delay` shows it.
