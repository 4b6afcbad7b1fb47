# Bug 2570: a dopamine type that no projection used barred a resume, and a branch with a gain

**Found** by a model that tested 0.10.0. 0.9.0 has it too.

**How it showed.** The static control of a dopamine model exited with 1 at each resume: "a modulator is stored for another step". A branch with a gain said "a list is longer than its data".

**Cause.** An item has traces only if a projection is plastic, but a modulator for each declared type. Three readers each had their own idea of an item's parts. Two of them took "no plastic projection" for "no modulator".

**Fix.** `StoredNeuron` reads the items of every model, and both now use it. The replay no longer skips static models.

**Test.** `tests/cli/saving/test_counted_spikes.py`.
