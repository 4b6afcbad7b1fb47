# Bug 336: an evicted machine was not taken back without --evict-after

**Found** by a model that tested the fix of bug 151, which caused it. No release has it.

**How it showed.** After an eviction, `resume --evict-after never` on all machines waited and exited with 3.

**Cause.** The leader counted the machine as a full voter. It then saw the others' later epoch, doubted itself, and refused that generation. Without
`--evict-after` nobody proposes another.

**Fix.** A generation of all machines needs no votes, and now lists none.

**Test.** `Agreement.AnEvictedMachineIsTakenBackWithoutEvictAfter`.
