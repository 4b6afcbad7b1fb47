# A status holds only true values

## The problem

NEST's statuses have keys for which spikemux has no value, such as `t_spike`, `port` and a synapse's `x`. A `Status` refuses each question for one.
A plain copy cannot: `dict(status).get("t_spike", -1)` gives -1 ([bug 528](bugs/528-status-dicts-drop-keys.md)).

## What failed

For a while each such key held a stand-in: the text `unsupported`, of a class that refused to be computed with. The wrong guess was that an object sees every use of itself.
JSON, NumPy and pandas turn it into plain text, or go by its hash. A tester's ten short scripts gave this:

| The scripts | With stand-ins | Without |
| --- | --- | --- |
| Four that compute with such a key in a copy ([726](bugs/726-stand-ins-give-wrong-answers.md)) | Wrong answers, with status 0 | `KeyError` with the key's name |
| One that lists the keys whose values changed | Says that `t_spike` did not | Does not list `t_spike` |
| Five that loop over a status and name no such key ([727](bugs/727-loops-over-a-status-die.md)) | Refused, after `Simulate` | NEST's results |

## The choice

The stand-ins are gone. A status and its copies hold only true values, and whatever they list can be used. That is the least harm: what stays wrong takes a copy and a script
that passes over a missing key. Bug 528 is open for that.

Later, each key got its value where that takes no simulation. `y_0` and `y_1` did not, although they are 0 at first: a script that compares a generator's statuses before and after `Simulate` would then be refused.
Nor did `sizeof` and the ids of models, which depend on how NEST was built, or `port` and `thread_local_id`, which change as NEST orders its tables.

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| A stand-in that is no text, and refuses hashing and storing too | Scripts that store or filter a whole status ran rightly in 0.7.1, and would die. |
| Refuse copies and loops | The same. |
| `nan` or `None` | `t_spike != -1` is then true, in silence. |
| True values for all keys | It is the only whole cure. The program would have to report each neuron's last spike and traces, each synapse's state, and NEST's order within its tables. `sizeof` and NEST's timers have no meaning here. |
