# The order of the source folders

[The parts](../docs/builders/architecture.md#parts) depend on each other in one direction. Their folders once held dozens of files side by side,
so each large one now has a subfolder for each idea. Below, a subfolder includes only those that are named after it, but for [a few exceptions](#exceptions).

| Folder | Subfolders |
| --- | --- |
| `src/launch` | `crew` joins the machines of a script. `start` finds the other machines, and starts and watches this one's processes. `rehearsal` plays one rank of a large run. `rank` is one process's run, and the balancing of shares. `serving` links it to a script. `witness` opens a folder or etcd as a run's witness. `status` has the status, progress and report. `folder` has a run's own files. `conversion` converts the folders of earlier releases. `agreement` decides which machines take part. `system` has cores, files and signals. |
| `src/launch/start` | `launcher` forks and watches a machine's ranks; `task.cpp` stands in for it under mpirun or srun. `session` leads from a command's request to the job of its ranks. `members` says who takes part, and how they find each other. |
| `src/launch/folder` | `checks` judges which run a folder holds, and whether its result can be trusted. `guards` keeps other commands, links and exports from harming it. `files` reads and writes its manifest, options and copy of the model. |
| `src/simulator` | `output`, the `engine`, the `reference`, `replay`, `changes`, `dynamics`, `wiring`, `model`, `synapses`, `stimuli`, `nestml`, `equations`, `neurons`, `space` and `numerics` |
| `src/simulator/engine` | `plan` predicts memory and traffic. `state` saves and loads. `delivery` passes spikes through rows, and `drawn` through synapses that are not stored. `neurons` updates. `input` holds the pending input. `rows` builds and stores the synapses. `layout` chooses how all that is arranged. |
| `src/simulator/dynamics` | `learning` has the synapses with state. `groups` takes neurons through their steps. `drive` computes the stimuli's input, and `input` the exact sums of the network's. `vectors` has what the vector code shares. The files beside them turn parameters into coefficients. |
| `src/simulator/model` | `branches` compares a model with its origin's. `document` reads a whole model file, and `sections` its sections. `edges` reads edge files, and `values` single values. The files beside them describe a model that has been read. |
| `src/checkpoint` | `offline` works on a folder without a run. `recovery` finds the best that the disks hold. `moving` takes state to other processes beside the run. `saving` decides when to save, and commits. `record` collects and reads spikes and samples. `epoch` has what the processes of one epoch share. `files` has the stored formats. The files beside them are `run()` and its loop. |
| `src/exchange` | `tables` leads from an entry to synapses. `routing` has frames and subscriptions. `group` has reliable messages, epochs, collectives and liveness. |

## Exceptions

These circles remain:

- What is known of earlier releases stands in one place, so `checkpoint/earlier_formats` and `launch/conversion` use the readers that call them.
- A branch's model inherits from its origin's, which the same code reads. So `model/document` and `model/branches` call each other.
- In `launch`, `folder` uses the console, the waits and the report of `status`, and `agreement` reads the notes of `rank`.
- In `engine`, `layout` and `rows` each ask `drawn` for its part, and `layout` asks `rows` how a synapse is stored.
