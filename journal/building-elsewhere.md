# Building where the users work, and testing that in time

## conda-forge

With fmt 12, `fmt/core.h` no longer declares `fmt::format`, which broke 65 files. After that, GCC 15 found only one
deprecated call.

Random123 was not to be had from conda-forge. It served one function, the scalar Philox, whose vector form was ours
already. Copying its header into the tree, or downloading it at configure time, would have been more to keep than the ten
lines of the function. So the function is ours too, and Random123 is now the tests' oracle.

cairo was silently left out at first: conda-forge's cairo does not pull in the packages whose pkg-config files it
requires. So the CI stage also exports a PNG and a SONATA file, and runs under MPI.

## aarch64

The guess was that the kernels needed rewriting for SVE's vectors of unknown size. They need only not be compiled for
it, and that is now said once for all libraries. It costs width on processors whose SVE is wider than 128 bits; there was none to measure on.

NEON failed for another reason. To choose at run time, Highway 1.0.3 marks its NEON functions with `+crypto`, and GCC
does not inline those into unmarked ones, such as the constructors that it writes itself.

| Option | |
| --- | --- |
| `-march=armv8-a+crypto` | Not tried: it conflicts with the `-mcpu` that a site or Spack passes. |
| Mark every caller by hand | Not tried: each new kernel could break the build again. |
| No run-time choice on aarch64 (chosen) | One definition. Every such processor has NEON. |

## Time in CI

One run from a cold clone took 918 s on 32 cores, with the stages one after the other, and each of the two new ones is a
whole build. Most tests wait, so builds and linters now run beside them. They are in the idle scheduling class, not only
niced, because the kernel counts a core that runs only such tasks as free when it wakes a test's thread.

CPU seconds to compile one file, on a loaded machine:

| File | Optimised | With a precompiled header | Address and UB sanitizers, `-O3` | `-O2` | `-O1` | clang-tidy |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `group/pump.cpp` | 1.3 | 0.6 | 2.3 | 1.8 | 1.9 | 3.9 |
| `model/names.cpp` | 1.9 | 1.7 | 6.8 | 4.0 | 3.1 | 5.0 |
| `start/hosts.cpp` | 2.3 | 1.2 | 9.5 | 6.5 | 3.9 | 6.4 |

- The guess was that parsing headers is the cost. It is the sanitizers' instrumentation and clang-tidy, which a
  precompiled header does not help. It saves under a second a file, and was left out.
- The sanitizers now compile with `-O2`. `-O1` would save more, but the tests are the critical path and compiling no longer is.
- The second `pip install` takes its objects from ccache.
- The longest tests start first. A cold clone has no times to sort by, so they had started last.

## Spack

The recipe's only test is a copy adapted to Spack 0.23, with all variants and Debian 12's libraries as externals. Its program passed
`tests/portability/same_results.sh`.

## How `scripts/test` shares the cores

One stage's tests run at a time, with three cores for each test, and Python's beside the first. Meanwhile the later stages compile in Linux's idle
scheduling class, so they get only the cores that the tests leave.
