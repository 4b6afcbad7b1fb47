# Bug 154: a resume with another host's index threw that machine out

**Found** by a model that tested the running cluster of 0.4.0.

**How it showed.** A crashed host 2 was resumed with `--host-index 1`. The healthy host 1 was dismissed as replaced.

**Cause.** Any newcomer got a number above the holder's of the place that it claimed.

**Fix.** A launcher whose ranks run calls every newcomer back at the address of that place (see bug 52). If another process answers there,
the newcomer exits with 3 and a hint, and has changed nothing. If none does within a second, it is let in as before.

**Test.** `Callers.OneThatClaimsAnothersRankIsDisplaced`, and `tests/cli/machines/test_wrong_index.py` for the program. Both fail if a caller with the same list
is not called back.
