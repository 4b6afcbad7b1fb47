# Bug 636: a branch's plot draws none of its recorder's neurons

**Found by.** A model that had not written the code, testing the readers of results of 0.7.1.

**How it showed.** After a branch had moved a recorder, the plot had only the origin's five neurons.

**Cause.** It kept the first five neurons that it met.

**Fix.** It draws those that were sampled last.

**Test.** `test_a_plot_draws_the_neurons_that_were_sampled_last` in `tests/cli/results/test_readers_of_histories.py`.
