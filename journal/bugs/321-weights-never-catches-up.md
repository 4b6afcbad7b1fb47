# Bug 321: `weights` never caught up with a run that saves very often

**Found by.** A model that tested the folders of 0.5.0 had it as a lead, and another reproduced it.

**How it showed.** A small run saved every millisecond of model time, and each listing of a folder was delayed. If only the reader's were, `weights` took 0.12 s at a delay of 5 ms, and had not ended after 5 s at 20 ms (O1). If the run's were as slow, it took 0.11 and 0.52 s.

**Cause.** `open_checkpoint` listed several folders between reading the mark and opening the parts, and started again if the run had removed them by then.

**Fix.** It also tries the checkpoints after the mark's, and takes one if the mark has reached it once its parts are open. It opens the parts by their numbers, before it
lists their folder. So only the opening itself has to fit between two saves. Reading the mark later would have left two listings.

**Test.** `Readers.OpenACheckpointOfARunThatSavesThriceForEachListing`, `Readers.TakeNoUnsavedCheckpointForALostOne` and `tests/cli/results/test_slow_readers.py`.
