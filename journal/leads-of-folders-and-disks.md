# Leads about folders and disks

Six leads from a test of 0.5.0 became bugs 314 to 318 and 321. One was no bug.

- **`checkpoints/bases` is a plain file.** `weights` and `resume`, also on another layout, replayed from the anchor, as S13
  says. The next base then failed to be written: status 3, with the path and "Not a directory", as is promised for a failed
  write. With the file removed, the run finished with the reference's result.
