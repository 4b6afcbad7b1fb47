# Bug 2800: a reward in the slice of a source's spike acts a little later than in NEST

**Found** beside NEST 3.11 by the model that mended [2586](2586-dopamine-learned-the-other-way.md). It is open.

**How it showed.** A reward arrives 0.9 ms after the source's spike, in the same slice. The weight goes from 30 to 30.1795 in NEST, and to 30.1838 here. A weight on a bound is also delivered with up to a slice's drift more or less.

**Cause.** After its visit, NEST takes a synapse back to the spike with the concentration of the slice's end, as if all of that slice's rewards had come before. It clips the weight on that way.

**What was tried.** The pairings of 2586 use the concentration as it was before the spike, which is exact without such a reward. To use later rewards, a delivery must wait for its slice's end. Exchanges, catch-ups, weight samples and a run's last step all cut slices today,
so the result would depend on those cuts. A correction at the synapse's next event needs a second value in each synapse, and comes too late for the delivered weight. Neither was built. Holding the spikes of an unfinished slice, also in a checkpoint, would mend it.

**Test.** An expected failure in `test_nest_dopamine.py`: `a_reward_just_after_a_sources_spike_gives_nests_weight`.
