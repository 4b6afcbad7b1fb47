# Bug 2801: a dopamine pairing counts twice where NEST has forgotten the spike

**Found** by a model that tested the fix of [bug 2586](2586-dopamine-learned-the-other-way.md). It is open.

**How it shows.** One weight grows by 0.0363, and by 0.0239 in NEST 3.11. 0.10.0, which doubled nothing, gave 0.0317. Of 150 random scripts with targets of up to 170 Hz, 12 differed from NEST by over 0.001. None of 170 with slow targets did.

**Cause.** NEST makes the second pairing only at the synapse's next event. The first has raised the spike's `access_counter_`, so `ArchivingNode::set_spiketime` drops it if the target fires twice more before then. `VisitsPairings::added` always doubles.

**Its size.** It showed only with a `deliver_interval` above 1 and a target at 60 to 170 Hz: in 11 of 240 such random scripts, by up to 1 where the weights had changed by 3 to 4. It showed in none of 840 others.
With an interval of 1, it takes two of the target's spikes within one `min_delay`.

**What was tried.** [A model of one synapse](../dopamine.md#what-nests-own-weights-would-take) drops the second pairing if the target has fired twice more before it is read. With equal delays that is exact in all 540 scripts, since the visit has then counted every synapse.
With mixed delays it fails: 6 of 120 scripts with a fast target and such an interval differ, against 5 without it. There the counter waits for other synapses, and so for their sources.
So NEST's weight is no function of the synapse's own two ends, on which a replay by slices rests. The rule also needs the rest of a slice, as [2800](2800-a-reward-within-a-sources-slice.md) does. It was not built into the program.

**Test.** `a_fast_target_gives_nests_weight` in `tests/python/test_nest_dopamine.py` is an expected failure.
