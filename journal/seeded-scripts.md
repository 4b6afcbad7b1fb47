# What the tests of PyNEST scripts find in old releases

## Seeded scripts

Two tests draw scripts with changes, readings and interrupts between their `Simulate`s, and need no NEST.
`SPIKEMUX_SCRIPT_SEEDS` gives them more seeds.

- `test_nest_oracle.py` compares with a plain model of NEST's slices. That model gave NEST 3.10's result for 100 seeds.
- `test_nest_detours.py` compares a script that is cut, interrupted and looked at with one that is not. It also has
  seeds, noise and learning.

Each ran with six seeds on the released packages and programs:

| Test | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| Oracle | All six fail: bugs 131 (seeds 0, 5), 81 (2) and 75 (3, 4); seed 1 has other spikes. | Five have other spikes or potentials. Only bugs 81 and 264 were mended in what it draws. |
| Detours | Five fail: bugs 28 (seed 0, by its message) and 188 (1); three raise an `IndexError` that was not traced. | Seed 1 finds bug 188. |

## Tests that had not been seen to fail

A script of `tests/data/pynest` covers many bugs, so its failure says nothing of any one. Each was therefore run
statement by statement, going on after exceptions, and each bug's own lines were compared.

| Bug | Run on | Outcome |
| --- | --- | --- |
| 30, 80, 81, 84, 87, 160, 187 | 0.4.0 | Its lines differ. |
| 131, 186 | 0.4.0 | Its lines are refused. |
| 189 | The package before its fix | Its line raises a `KeyError`. |
| 83 | 0.4.0 | **It passed**: the model was copied after the `Simulate`, which already dropped the past time. Now it is copied before, and the line differs. |
| 74 | 0.4.0 | It failed only by another refusal. A new line with a generator that does not change differs. |
| 126 | 0.4.0 | The test with rank 0 as the reader times out. |
| 207 | The package before its fix | The test fails, in the worker's reading. |
| 202, 204, 205 | Today's package with that one fix taken out, since each shares its test | The test fails. |
