# Bug 1660: a NESTML equation that called a function with an `if` read freed memory

**Found by.** The address sanitizer, in the parser's fuzzer. No release had it.

**How it showed.** Only as the sanitizer's report, in `Interpreter::rates_of`.

**Cause.** Joining two branches kept the copy of the scope, and freed the entries that the caller still held.

**Fix.** `join` keeps the first entries.

**Test.** `tests/nestml/mangled_test.cpp`, under the address sanitizer.
