# Bug 674: a failed `resume` makes evicted machines forget an eviction

**Found** before 0.8.0 by a model that had not written the code, and tested the new guards against evicted and replaced machines.

**How it shows.** Two machines of four are evicted, one after the other. The rest save further steps and stop. All four are resumed, but the link between the pairs fails before the ranks have joined.
The shorter list that the evicted pair prints is not refused, and takes those steps back.

**Cause.** `machine-N.json` holds both the list for the next `resume` and the last generation. A command rewrites it when it takes the terms, though the folder's mark still belongs to the earlier generation.

**Fix.** The file keeps the `earlier` standing with its mark's epoch, and that counts until the mark has another. It includes whether the run had stopped in order, since the command removes the report.
The evicted pair also learns that it is behind, as in [bug 666](666-unjoined-successor-goes-on-alone.md).

The file had a like mistake: an eviction that was only tried counted as done, so two machines of five could take themselves for a majority of three. It now keeps the last generation that ran and each later one, and a start must be safe for all.

**Cost.** Every start on several disks rewrites the file.

**Test.** `tests/cli/witness/test_rivals.py`: `a_resume_that_fails_does_not_forget_an_eviction`, and `tests/launch/rivals_test.cpp`.
