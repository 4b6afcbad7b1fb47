# A steady and short CI

Two of four runs of CI failed, each for one test of over 4,000, and the last two took 1,444 and 1,689 s on 32 cores.

## Where the time went

A model ran each test of 0.5.1's release and Python stages under a wrapper that adopts orphans, so that killed ranks count too. It had 7 cores of
a busy machine and ran 9 to 12 tests at a time, so the wall times are upper limits.

| Folder | Tests | Wall time, summed | CPU time |
| --- | --- | --- | --- |
| `cli` | 556 | 3,843 s | 1,773 s |
| `python` (files) | 33 | 1,585 s, of which 560 s in two failures | 558 s |
| `embedding` | 9 | 294 s | 186 s |
| `benchmarks` (files) | 3 | 210 s | 55 s |
| `promises` | 9 | 182 s | 180 s |
| `simulation` | 39 | 228 s | 116 s |
| All other C++ tests | 932 | 588 s | 135 s |

A test of the command line keeps 0.46 cores busy on average, but held three of them. So that folder alone took 350 s of a 32-core machine for
55 s of work, and the Python tests ran two at a time.

## What was tried

| Change | Result |
| --- | --- |
| One slot for each core, and three for a test that computes | Three times as many tests run at once. To find the margin, the 429 tests of the files with faults ran four to a core: none failed. |
| All builds end before the tests with timeouts begin | Idle priority had not protected the tests. With automatic groups, Linux weighs sessions against each other first, and each command of a test is a session of its own. A sync also waits for what a compiler has written. |
| Disjoint cores for builds and tests | Not built. Their shares of the work differ tenfold between a warm and a cold run, so any fixed split leaves one side idle. |
| A look at the status gets a tenth of the time in a long wait | A look costs 21 ms, nearly all for starting 65 libraries. 46 fault tests, run side by side both ways, took 176 s of CPU time in place of 197 s, and the same wall time. |
| Reading the status files in the test | Not built. The looks are also the test of `status` itself. |
| Slowing endless runs down | Not built. A run that mostly sleeps meets most faults in its sleep, which is an easier test. And few tests let one run for long: only 15 that take over 3 s use more than 1.1 cores. The heavy ones get three slots. |
| Python tests side by side, those of scripts singly | Whole files were not enough, since one took 223 s. |
| A cache of `clang-tidy`'s passes | A file takes 8 s on average, and its digest about 0.3 s. The digest needs the files' own text beside the preprocessor's output, which lacks `NOLINT` comments and macro definitions. |
| `ccache` for the conda build | The build lay in a new temporary folder with a newly installed compiler, so no other checkout found its objects. See the table below. |

## Half of the fault tests without an audit

The first form gained nothing. A model that checked it planted a lost delivery on the plain path, and all 22 cases of `test_crashes.py` passed:
parrots were among the targets of the test model's only static type, which keeps a type off that path. The parrots now have a type of their own.
Of seven cases that kill ranks, the three without an audit then fail on the plant.

## What failed by chance

No test of the command line did, in three passes with 1.7 to 4 tests for each core. Two of the Python tests did, at a load of 124 on 32 cores: they
polled for a run of a few seconds in order to kill it, and it ended unseen. Now its saves from step 150,000 on are held until the fault has
struck. With the test made 40 s late on purpose, the old form fails and the new one passes.

Most sleeps in the fault tests are not races. They hold a fault for longer than a timeout, and a slow machine only makes them longer. But seven began before the launcher
whose timeout they had to outlast was listening, so on a slow machine they proved nothing. They now wait for that first.

A few tests must act inside a real timeout, such as a machine that wakes 4.5 s into an `--evict-after` of 6 s. Only a simulated clock in the launcher can end that.

## The stages

These are the CPU seconds that `scripts/test` prints for each step, on a busy machine. *Cold* means that the caches had little or nothing of that build,
and *warm* is a new clone in another folder.

| Step | Cold | Warm |
| --- | --- | --- |
| `build_release` | not measured | 107 s |
| `build_thread` | 1,848 s | not measured |
| `build_address` | 4,296 s | not measured |
| `build_conda` | 1,629 s | 24 s |
| `build_aarch64` | 1,294 s | 26 s |
| `build_install` | not measured | 52 s |
| `build_lint` | 4,219 s | 934 s, with 76 of 561 files changed |
| `test_python` | 573 to 663 s | the same |

On 7 cores, with other tests beside them, the release stage's tests took 419 and 523 s with 16 slots, and the thread stage's 712 s with 7.

A whole `.ci/run` on 32 cores of a Zen 5 took 673 s, with caches that were half an hour of commits old. The two runs before these changes kept no times by stage.

| Step | From (s) | For (s) | CPU time (s) |
| --- | ---: | ---: | ---: |
| `build_release` | 1 | 15 | 107 |
| `build_aarch64` | 16 | 75 | 493 |
| `build_thread` | 16 | 99 | 708 |
| `build_conda` | 16 | 168 | 671 |
| `build_lint` | 92 | 129 | 480 |
| `build_address` | 115 | 93 | 1,261 |
| `build_install` | 185 | 19 | 56 |
| `test_python` | 222 | 157 | 631 |
| `test_release` | 222 | 165 | 2,632 |
| `test_thread` | 388 | 132 | 3,074 |
| `test_address` | 521 | 151 | 3,245 |
