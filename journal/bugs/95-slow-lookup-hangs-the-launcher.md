# Bug 95: a slow name look-up hung the launcher

**Found** by a model that tested 0.4.0 independently, in its test of jobs under MPI, Slurm and `--hosts`.

**How it showed.** The run had finished, its rank was a zombie, and the launcher never exited.

**Cause.** A look-up's thread outlived its transport. It had been started before the launcher blocked SIGCHLD, so it could take that signal
and discard it.

**Fix.** Such threads start with all signals blocked, which also protects programs that embed the transport.

**Test.** `Names.ALookUpLeavesSignalsToTheProgram`.
