# Bug 2800: a reward in the slice of a source's spike acts a little later than in NEST

**Found** beside NEST 3.11 by the model that mended [2586](2586-dopamine-learned-the-other-way.md). It is open.

**How it showed.** A reward arrives 0.9 ms after the source's spike, in the same slice. The weight goes from 30 to 30.1795 in NEST, and to 30.1838 here. A weight on a bound is also delivered with up to a slice's drift more or less.

**Cause.** After its visit, NEST takes a synapse back to the spike with the concentration of the slice's end, as if all of that slice's rewards had come before. It clips the weight on that way.

**Its size.** Of 360 random scripts with the default `deliver_interval`, 206 differed from NEST by over 1e-7, and none by over 0.0007. The weights had changed by 0.1 to 4.5. [The table](../dopamine.md#what-nests-own-weights-would-take) has all cases.

**What was tried.** The pairings of 2586 use the concentration as it was before the spike, which is exact without such a reward.
[A model of one synapse](../dopamine.md#what-nests-own-weights-would-take) that knows the rest of the source's slice has NEST's weights to 1e-12 in all 360, also on the bounds, and still pays by the event.
It was not built into the program, since no delivery there can count on knowing the rest of its slice. That page lists the ways to get it, and what each would break.

**Test.** An expected failure in `test_nest_dopamine.py`: `a_reward_just_after_a_sources_spike_gives_nests_weight`.
