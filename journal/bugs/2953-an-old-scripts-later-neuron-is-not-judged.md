# Bug 2953: an old script's run was not named if it created its neuron later

**Found** by a model that tested the fix of [bug 2824](2824-a-variable-beyond-its-bound-gets-a-steps-spikes-as-one.md), and had not written it.

**How it showed.** A script of 0.11.0 created a neuron that clips in `onReceive` after its first `Simulate`, and got a wrong result. `status` said nothing, and `resume` went on.

**Cause.** The judgements of NESTML texts read only the run's first model. What a script creates later is in its edits.

**Fix.** They read the edits too. That also holds for the mistakes of 0.10.0: misread texts, lost large draws, missed bounds and noise of two seeds.

**Test.** `test_a_run_that_clips_in_on_receive_needs_acceptance` in `tests/cli/releases/test_mistakes_of_0_11.py`. The mistakes of 0.10.0 have no stored run with such a later neuron.
