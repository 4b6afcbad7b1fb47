# Suspected faults of PyNEST scripts that are no bugs of their own

| Lead | Outcome |
| --- | --- |
| A `min_delay` of 0.89 becomes 0.9. `GetDefaults` gives a list that outlives `ResetKernel`. A multimeter can be connected twice. | All three repeated, and are mended with bugs 82 and 75. `tests/data/pynest` has them. |
| Reading a value before `Simulate` changes how it is drawn. | It repeated, and is mended with bug 25. |
| `num_connections` can be only the expected number. | It repeated, for a `pairwise_bernoulli` of more than 20 million, and is mended with bug 82. |
| With threads or several synapse models, `GetConnections` has another order than NEST's, so a bare list of weights builds another network. | It repeated, as bug 366. |
| A forked child that exits removes its parent's runs. | Only the process that made the folder removes it now (bug 132). |
| 20,000 listed `Connect`s are slow. A script that fails early is waited for. A Ctrl-C becomes an `OSError`. | All three repeated, as bugs 270, 277 and 278. |
| A seeded script that lengthens a learning synapse's delay by `set` learns another weight than in NEST. | It repeated, as bug 367. |
