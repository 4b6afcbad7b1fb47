# Bug 2623: `weights` of a long dopamine run needed memory for each step

**Found** by a model that tested 0.10.0 and had not written it.

**How it showed.** An hour of four dopamine synapses ran in 400 MB, but `weights` ran out of memory. A `resume` of a nearly silent network had the same need.

**Cause.** A replay tabulated every modulator for all steps that it took at once, at 32 bytes a step. For `weights` that was a whole stage, and it kept all stages.

**Fix.** A replay's [parts](2622-a-replay-held-every-phase.md) also end at a modulator's regular catch-up, so its table has at most 65,536 steps, as in the run. `weights` tabulates only the type that is asked for.

**Cost.** `weights` tabulates the modulator again for each 64 targets. For 640 neurons with 10 synapses each and 600,000 steps, it took 1.1 s and 28 MB, where 0.10.0 took 1.3 s and 52 MB.

**Test.** `test_a_replay_holds_one_stretch_of_a_modulator_at_a_time` in `tests/cli/planning/test_growth.py`.
