# Bug 1700: a `weight_recorder` beside a large recorder ended the run

**Found by.** A model that tested the learning rules before their release, with random models.

**How it showed.** `a portion of samples must follow all of the one before`, and again at each `resume`. It took a multimeter or `weight_sampler` with over 4,096 samples in one process and interval.

**Cause.** The engine gives an interval's samples in ascending portions, but put all of a `weight_recorder`'s events into the first.

**Fix.** Each portion takes only the events that sort before its last sample.

**Test.** `tests/python/test_learning_rules.py`: `test_a_weight_recorder_works_beside_thousands_of_samples_in_an_interval`.
