# Bug 53: some loopback addresses listened on all interfaces

**Found** by a model that tested 0.4.0 independently, in its test of jobs under MPI, Slurm and `--hosts`.

**How it showed.** `[0:0:0:0:0:0:0:1]` and `[::ffff:127.0.0.1]` listened on `*`.

**Cause.** `Endpoint::is_loopback` compared the text.

**Fix.** It judges the parsed address.

**Test.** `Names.LoopbackIsKnownInEverySpelling`, which fails if the text is compared.
