# Bug 2801: a dopamine pairing counts twice where NEST has forgotten the spike

**Found** by a model that tested the fix of [bug 2586](2586-dopamine-learned-the-other-way.md). It is open, and no fix was tried.

**How it shows.** One weight grows by 0.0363, and by 0.0239 in NEST 3.11. 0.10.0, which doubled nothing, gave 0.0317. Of 150 random scripts with targets of up to 170 Hz, 12 differed from NEST by over 0.001. None of 170 with slow targets did.

**Cause.** NEST makes the second pairing only at the synapse's next event. The first has raised the spike's `access_counter_`, so `ArchivingNode::set_spiketime` drops it if the target fires twice more before then. `VisitsPairings::added` always doubles.

**What a fix must weigh.** That counter is shared by all synapses of the target, so whether the spike is dropped also depends on its other sources.

**Test.** `a_fast_target_gives_nests_weight` in `tests/python/test_nest_dopamine.py` is an expected failure.
