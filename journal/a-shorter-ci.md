# A shorter CI

[The last effort](steady-ci.md) left CI at 673 s. With 0.9.0's tests it took 1,353 s on 32 cores of a Xeon, although the compiler's and the linter's caches were warm. The aim was 900 s.

## Where the time went

From that run's logs. A test with real timeouts holds two of `ctest`'s slots, and one that computes holds three.

| Step | Wall (s) | CPU (s) | Of it in the kernel | The last test ran nearly alone for (s) |
| --- | ---: | ---: | ---: | ---: |
| Builds and linters | 181 | 695 | 232 | |
| `release`, beside `python` | 297 | 5,331 | 1,735 | up to 32 |
| `thread` | 475 | 10,543 | 3,312 | up to 174 |
| `address` | 399 | 8,570 | 3,001 | up to 51 |

## What changed

The figures are single runs of 0.9.0's programs on a loaded machine, so compare their CPU times.

| Cause | Change | Gain by itself |
| --- | --- | --- |
| The thread sanitizer maps the shadow of each allocation above 16 KB anew. It reads a fresh page before it writes it, and that second fault interrupts every core of the process. `perf` showed 44 to 58% of two slow tests there. | `clear_shadow_mmap_threshold` is 4 MB, so it clears such shadows in place. 64 MB gained no more. | `FreshLinks.*SlowPath` took 174 s in CI and takes 60 s. Its first 100 s cost 330 CPU seconds, and now all of it costs 181. One case of `RandomModels` went from 37 to 31. Tests of the command line gain nothing. |
| With the checks for undefined behaviour, the program has 112 MB of data, which each start relocated. | It is linked with `-no-pie`. | `status` costs 131 ms in place of 243. Two files of the command line's tests went from 75 to 53 CPU seconds. |
| `ctest` gives a free slot to the first test that fits, so one that needs two waits to the end. The list of long tests named a suite that had been renamed. | Long tests with two slots start before all others. They passed at a load of 70 to 90. | The tails of the first table. |
| Five C++ folders start no thread, as `strace` showed. | The thread stage neither builds nor runs them. | 305 s of tests. |
| Those folders and the simulation of generations have the two longest tests of the address stage, and no real timeouts. | They run in four slots beside the release stage, which leaves 14 cores idle on average. | 600 s of tests leave the address stage. |
| Every new file of the command line's tests ran under both sanitizers. | Two lists name those that do. Each test of 21 files had only skipped itself there. | 715 s of tests under the thread sanitizer, and 305 s under the other. |
| The tests now cost less for each slot. | The sanitized stages get 24 slots in place of 21. | An eighth, by arithmetic. |
| The linters ran one after the other, and after the cross-build. | All run side by side. | About 40 s, by arithmetic. |

No test has changed, and the release stage runs each of them.

These figures predict 100 s for warm builds, 280 s for the release stage and 240 s for each sanitizer. `scripts/test all` prints the true ones.

## Not done

- **A cold build** last took about nine minutes, and is hardly shorter now. The cross-build alone is 2,300 CPU seconds, and the sanitizers' builds take more. Precompiled headers and unity builds were not tried: the first need `ccache`'s sloppy mode, and the second would spoil its hits.
- **`-fsanitize-undefined-trap-on-error`** should remove most of those 112 MB, but it drops the check of virtual pointers and the messages. It was not measured.
- **More slots for the release stage.** It is bound by slots, not by cores, so 40 would save up to 55 s. But the tests that measure speeds would then run 13 at a time in place of 10.
- **Choosing the sanitized files by coverage.** They were chosen by their subjects. A killed process writes no counts, and most fault tests kill some.
- **Pinning `RandomModels` to four cores** saved another 15% of its CPU time, but took longer.
