# Bug 100: an absent worker held the others for an hour

**Found by.** It stood in the manual as a rule, and a model that tested the library of 0.4.0 repeated it.

**How it showed.** A worker threw in the host's own region and did not cancel. The example hung likewise under
`OMP_DYNAMIC` or `OMP_THREAD_LIMIT`.

**Cause.** Waiting workers knew only the progress timeout, and `OpenMpWorkers` took a size that OpenMP need not give.

**Fix.** `OpenMpWorkers` respects the limit, and turns dynamic teams off. A worker of the host's own region now has
`timeout`, 300 s by default, like a silent peer; then the others throw a `UsageError`. Nothing tells a worker that has
left from a slow one, and libgomp has no hook for it, so the error cannot come at once. The cost: in such a region, one
worker may not lag by more than `timeout`. In a job of `Workers::run`, where exceptions are seen, the progress timeout
stays.

**Test.** `AbsentWorker.*` in `tests/exchange/absent_worker_test.cpp`, and two runs in `tests/embedding/installed.sh`.
