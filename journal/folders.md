# The order of the source folders

[The parts](../docs/builders/architecture.md#parts) depend on each other in one direction, and so do their subfolders: each depends only on
those that are named after it here.

| Part | Subfolders |
| --- | --- |
| `src/launch` | `start` finds the other machines, and starts and watches this one's processes. `rehearsal` plays one rank of a large run. `rank` is one process's run, and the balancing of shares. `serving` links it to a script. `status` has the status, progress and report. `folder` has a run's options and model copy. `agreement` decides which machines take part. `system` has cores, files and signals. |
| `src/simulator` | `output`, the `reference`, and the `engine`, which joins the exchange with `replay`, `changes`, `dynamics`, `wiring`, `model`, `synapses`, `stimuli`, `neurons` and `numerics` |
| `src/exchange` | `tables` leads from an entry to synapses. `routing` has frames and subscriptions. `group` has reliable messages, epochs, collectives and liveness. |
