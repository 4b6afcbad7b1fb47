# Bug 294: further names of loopback listened on all interfaces

**Found** by a model that tested the running cluster of 0.5.0.

**How it showed.** Hosts named `LOCALHOST`, `localhost.`, `ip6-localhost` or `[::1%lo]` listened on `*`.

**Cause.** The fix of bug 53 knew only numbers and `localhost`, since it may not wait for a look-up.

**Fix.** It knows these names too. Any other name still listens everywhere, on purpose: Debian gives a machine's own name a loopback address.

**Test.** `Names.LoopbackIsKnownInEverySpelling`.
