# Bug 1822: `stats` fails under a limit on the address space

**Found** before 0.9.0 by a model that had not written the code.

**How it shows.** On 32 cores, `stats` fails under a `ulimit -v` of about 2 GB, as it does in 0.8.2.

**Cause.** Not traced. The readers failed likewise because each of their threads reserves address space (bug 1743), and `stats` starts threads of its own.

**Still open.**

**Test.** None.
