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
that passes over a missing key.

Later, each key got its value where that takes no simulation. `y_0` and `y_1` did not, although they are 0 at first: a script that compares a generator's statuses before and after `Simulate` would then be refused.
Nor did `sizeof` and the ids of models, which depend on how NEST was built, or `port` and `thread_local_id`, which change as NEST orders its tables.

These were rejected by reasoning, and not built.

| Option | Why not |
| --- | --- |
| A stand-in that is no text, and refuses hashing and storing too | Scripts that store or filter a whole status ran rightly in 0.7.1, and would die. |
| Refuse copies and loops | The same. |
| `nan` or `None` | `t_spike != -1` is then true, in silence. |
| True values for all keys | It is the only whole cure. The program would have to report each neuron's last spike and traces, each synapse's state, and NEST's order within its tables. `sizeof` and NEST's timers have no meaning here. |

## True values for the state

| Keys | Where they come from |
| --- | --- |
| `t_spike`, `Ca` | With each batch of events, a rank sends 16 bytes for each neuron that has fired since the last: its last step, and a sum for the calcium. The script adds them up. |
| `Kplus`, `u`, `x`, `y` | The source's own rank has its trace already, for the checkpoints. The script asks for it. |
| `ASCurrents` | The neuron's variables, which the script asks for as it does for `V_m`. |
| `y_0`, `y_1` | The wave's formula, with the values of the last `Prepare`. |
| `post_trace`, `archiver_length` | They are 0 in a network that does not learn. Otherwise they stay refused: the first is whatever the last synapse that NEST served has asked for, and the second is the length of its table. |

Events reach the script exactly once, also through a recovery, so the first row needs nothing in a checkpoint. The sums are integers within eras of `tau_Ca`, so their bits do not depend on when a save divides them.
The program knows only the default `tau_Ca`. With another, or if the script changes the calcium after a `Simulate`, `Ca` stays refused.

A network with only 100 inputs for each of 20,000 neurons shows the cost most. On two threads of a busy machine, three alternating runs with 2.4 million spikes took 0.49, 0.47 and 0.41 s, and 0.51, 0.43 and 0.36 s in 0.8.2.
1,000 calls of 1 ms took 0.44, 0.37 and 0.40 s, against 0.43, 0.35 and 0.34 s. An exponential for each spike, in place of one for each step, had cost about 0.1 s more in the first case.

These were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Send the script all spikes | A large network that records nothing would pass each spike through one rank and Python. |
| Keep the last spike and the calcium in the checkpoint | Each reader of a neuron's item would change, for values that no run without a script needs. |
| Simulate again with a recorder when a status is read | A `get()` would double the time of the script. |
