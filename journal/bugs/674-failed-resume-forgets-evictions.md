# Bug 674: a failed `resume` makes evicted machines forget an eviction

**Found** before 0.8.0 by a model that had not written the code, and tested the new guards against evicted and replaced machines.

**How it shows.** Two machines of four are evicted, one after the other. The rest save further steps and stop. All four are resumed, but the link between the pairs fails before the ranks have joined.
The shorter list that the evicted pair prints is not refused, and takes those steps back.

**Cause.** `machine-N.json` holds both the list for the next `resume` and the last generation. A command rewrites it when it takes the terms, though the folder's mark still belongs to the earlier generation.

**Open, not tried.** The file could keep the earlier standing with its mark's epoch, to count for as long as the mark has that epoch. It must keep whether the run had stopped in order too,
since the command removes the report. Machines that come late and scripts' runs need their own thought, since their generations vote before all have a mark.

**Test.** `tests/cli/test_rivals.py`: `a_resume_that_fails_does_not_forget_an_eviction`, an expected failure.
