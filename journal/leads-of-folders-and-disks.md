# Leads about folders and disks

Five leads from a test of 0.5.0 became bugs 314 to 318. Two more were tried, and nothing was changed.

- **`checkpoints/bases` is a plain file.** `weights` and `resume`, also on another layout, replayed from the anchor, as S13
  says. The next base then failed to be written: status 3, with the path and "Not a directory", as is promised for a failed
  write. With the file removed, the run finished with the reference's result.
- **`weights` on a run that saves every millisecond of model time**, with each listing of a folder delayed. If the run's
  listings were as slow as the reader's, it took 0.05, 0.11 and 0.52 s at delays of 0, 5 and 20 ms. If only the reader's were
  slow, it took 0.12 s at 5 ms, and had not ended after 5 s at 20 ms. `open_checkpoint` lists several folders between reading
  the mark and opening the parts, and starts again if the run has removed them by then. So it starves while two saves take
  less time than those listings, which falls short of O1. Reading the mark later would leave two listings, and so only move the limit.
