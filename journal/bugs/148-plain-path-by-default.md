# Bug 148: by default, sources with one target thread left the plain path

**Found by.** A model that tested the engine of 0.4.0 independently.

**How it showed.** 4,096 sources with one target each were all in dense rows.

**Cause.** Only `on` kept them out of dense blocks; `auto` took the smallest form.

**Fix.** `auto` keeps them plain too, and so is the same as `on`. `predict` follows. No spike changes. Where such
sources filled dense blocks, above all with one thread a process, they take 7 to 13 bytes for each type in place of 4.
That is still less than the 16 of `off`.

**Test.** `Forms.OnlySourcesWithSeveralThreadsGetARow`, which had demanded the old choice, and
`Forms.PlainSourcesTakeLessMemoryThanWithOff`.
