# Bug 167: the Neo trains of a batch claimed the whole run

**Found by.** A model that tested the clients independently.

**How it showed.** With ten batches from `iter_spikes`, each train's rate was a tenth of the neuron's.

**Cause.** Every batch got the whole window as its first and last step.

**Fix.** Batches end between steps, and together tile the window. So a batch is a little smaller than asked, or larger
if one step alone is.

**Test.** `tests/python/test_trains.py`: `test_batches_tile_the_window`.
