# Bug 2160: a change to another synapse type shifted dopamine weights

**Found** after 0.9.0, which has it, by a model that had not written the code, beside NEST 3.11.

**How it showed.** A script set twenty new `lambda`s of an unrelated `stdp_synapse` in 200 ms. A dopamine weight went from 51.517 to 51.524, and NEST's stayed the same.
Learned weights of any type did the same, as did a later `Connect` with individual parameters. Rules in NESTML with a modulator were affected too.

**Cause.** Each such change *settled* all types with a modulator: their weights went to the script's present, ahead of the spikes that are held. What those spikes add to c then counted only from the present on.

**Fix.** The engine and the reference settle only the types that change.
`known_mistakes` is 5. A run of 0.9.0 is doubtful if its log changes any type after the first step, since [2161](2161-a-set-dopamine-weight-shifts-its-types-others.md) concerns the changed type. That needs only the texts of the model and the edits. A branch takes the reason from its origin, if that is in place.

**Tests.** `test_unrelated_changes.py` and `test_settled_dopamine.py`.
