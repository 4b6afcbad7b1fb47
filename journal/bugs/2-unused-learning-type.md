# Bug 2: an unused STDP type made brief checkpoints unloadable

**Found by** four of the models that tested 0.4.0: those of the engine, the disks, the operator's tools and the files.

**How it showed.** With `--weights-every MS`, the static control of a plastic model could not be resumed or branched: "a list is longer than its data".

**Cause.** The engine offers a replay if any declared type learns. An item holds traces only if a projection's type has some, and else ends with spikes
in flight. The replay read those as traces.

**Fix.** The replay reads nothing from a base if the model's items hold spikes in flight. The writer is unchanged, so checkpoints that were stuck load.
It costs nothing.

**Tests.** `test_any_list_of_types_gives_the_references_record`, and the folder `unused` of 0.4.0 in `test_a_right_run_goes_on_to_the_references_record`.
