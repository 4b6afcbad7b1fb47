# Bug 107: the end of an outage evicted healthy machines

**Found** by a model that tested 0.4.0 independently, in its test of the running cluster.

**How it showed.** In one outage of three, the machines whose links came back a moment later were evicted.

**Cause.** The leader counted silence while it was itself in a minority, and decided in the first tick with a majority.

**Fix.** It must also have led a majority for `--evict-after`, or 10 s if that is shorter. Counting all of `--evict-after` anew would have
let the ranks' `--timeout` pass first. An eviction comes up to half a second later.

**Test.** `Agreement.TheEndOfAnOutageEvictsNobody`.
