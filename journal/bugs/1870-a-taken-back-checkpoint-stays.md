# Bug 1870: a script's earlier end stays among its checkpoints

**Found** before any release, by the model that wrote the feature, when it stopped seeded scripts at random times and started them again.

**How it showed.** A script went on from a finished run, and a rank or the job was killed before the next save. The recovery was refused, since "the checkpoint was saved with other changes".

**Cause.** The recovery went back to the checkpoint before the earlier end, but kept later ones, as it does for damaged ones. The next recovery preferred that last checkpoint, whose held spikes have passed their synapses.

**Fix.** The recovery removes the checkpoints of steps that were taken back, and syncs that, before the log is cut.

**Test.** `test_the_last_checkpoint_of_an_earlier_start_is_never_loaded` in `tests/python/test_nest_going_on.py`.
