# Bug 366: a list that was set by position built another network than in NEST (partly open)

**Found by.** It was a lead of a model that tested scripts beside NEST 3.10.

**How it showed.** After `GetConnections().weight = [...]`, the weights stood at other connections than in NEST.

**Cause.** Connections were ordered only by source. NEST goes by synapse model, and within one lists those between neurons by source, and then the devices' in an order that depends on the filters.

**Fix.** `nest/connection_order.py` gives that order. NEST leaves two things open. Its threads answer in any order: with two, 77 of 100 calls gave one and 23 the other.
And its sort scrambles one source's connections: from 24 of one model if it was built with Boost, and by `rand()` from 11 if not.

**What failed.** Refusing values that depend on either. That also refused every list that NumPy drew, for which any order is right, and so broke ordinary scripts that the manual offers.

**What remains.** A script that goes by position gets one source's connections in the order of their making. Following the usual build would take Boost as a dependency, or a
copy of two of its sorts swap for swap, and a replay of every sort that NEST has made. That was weighed and not tried.

**Tests.** `tests/data/pynest/order_of_connections.py`, beside what NEST prints for it, and the two tests of positions and lists in `tests/python/test_nest_refusals.py`. `test_nest_limits.py` has the rest, as expected to fail.
