# Suspected faults of inputs and outputs that are no bugs of their own

| Lead | What was tried |
| --- | --- |
| toml++ 3.3 marks a path as unreachable that a non-ASCII letter outside a string takes. | Twelve such files, with the letter in keys, values, tables and after a line's `\` in a long string, on the optimised build. Each was refused with its line, or read rightly. The path is still in the library. |
| Under `mpirun`, the tasks' calls of `spikemux.run` join one job, so a sweep goes wrong. | Two tasks on one machine. Different models are refused. Equal ones with two folders gave rank 1 a success without a record in 0.4.0, which is bug 11 and now refused. One folder works. A second simulation in the same tasks fails in `MPI_Init`, with Open MPI's own message, and works over TCP. |
| libsonata's times can be 1e-5 ms off beyond a minute. | Not tried, since libsonata could not be installed. `exports.md` has the earlier attempt: the error is in its adding up of the step. |

About 120 ways to save or mistype two edge files and a model file were each read to the clean file's result, or refused with the line and the cause.
