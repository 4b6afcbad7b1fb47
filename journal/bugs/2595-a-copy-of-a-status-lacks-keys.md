# Bug 2595: a loop over a status lacks keys without a word

**Found** in 0.10.0 by a model that tested it and had not written it. It is open.

**How it showed.** In a copy made from `status.items()`, `get("Ca", 0)` and `get("post_trace", 0)` give 0, where NEST has other values.

**Cause.** spikemux has no value for `post_trace` and `archiver_length` in a network that learns, nor for `Ca` under another `tau_Ca`. A `Status` refuses questions for them, but a plain dict cannot.

**What was considered.** Nothing new was built. Values that refuse their use, and refusing loops, [have failed before](../statuses-with-true-values.md): they gave wrong answers, or ended scripts that never name such a key. Only true values can mend it.
`Ca` needs each neuron's `tau_Ca` in the spike summaries. `post_trace` is the trace that the last of a neuron's synapses asked for, so each whole status would need a pass over all its incoming rows, and NEST's order of delivery.
`archiver_length` needs NEST's count of reads for each past spike.

That count is the one on which [2801](2801-a-pairing-that-nest-forgets.md) founders. The length was last changed at the neuron's last spike, so it also depends on where each source stood then, which nothing keeps.

One more refusal was weighed, and not built: of a copy, only if the script's code names such a key. It would end scripts that are right today, such as one that saves a status without its read-only keys, and would miss a key that comes from a file.

**Test.** An expected failure in `test_nest_status.py`: `a_copy_of_a_status_has_the_keys_of_state`.
