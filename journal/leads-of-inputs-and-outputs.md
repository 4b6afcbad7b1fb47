# Suspected faults of inputs and outputs that did not repeat

| Lead | What was tried |
| --- | --- |
| toml++ 3.3 marks a path as unreachable that a non-ASCII letter outside a string takes. | Twelve such files, with the letter in keys, values, tables and after a line's `\` in a long string, on the optimised build. Each was refused with its line, or read rightly. The path is still in the library. |
| libsonata's times can be 1e-5 ms off beyond a minute. | Not tried, since libsonata could not be installed. `exports.md` has the earlier attempt: the error is in its adding up of the step. |

About 120 ways to save or mistype two edge files and a model file were each read to the clean file's result, or refused with the line and the cause.
