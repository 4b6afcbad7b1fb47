# A written model has NEST's ids

**Problem.** NEST gives ids to devices too, and a model counted only neurons. In the written multi-area model the ids were off by up to 249, so the model's own analysis would
have given spikes near a border to the wrong population, without an error.

**Options.**

- *Map the ids only in exports.* Then `spikemux weights` would write an edge file whose ids mean other neurons when a model loads it: a new silent error.
- *Placeholder neurons for devices.* They would change the digest, the draws and the placement.
- *One id for a neuron in all that users read and write (chosen).* A population's `first_id` skips ids. Inside, neurons are still numbered without gaps, so no result and no
  model digest changes. Ids must ascend, so that everything sorted by neuron is sorted by id.

The one exception is the `first_id` of `draws`, which is a place: it keys random numbers, and these must not depend on ids.

The ids belong to a run's identity, like the names of its sections, and a branch must keep them. `compare` leaves them out, since the record is the same. A script's own runs
first skipped no ids, which was [bug 1300](bugs/1300-kept-run-has-other-ids.md). Now the text of every model and edit is mapped as it is written, so nothing is mapped twice. `from_nest` still has `nest_ids`, now the identity, so that `nest_ids[spikes.ids - 1]` stays right.

**Test.** `tests/python/test_ids.py`.
