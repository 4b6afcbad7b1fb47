# Correlated noise without state

## The problem

Every stimulus was a function of the step, so none was saved, and a branch could add, drop and change them freely. NEST 3.11's
`ou_noise_generator` has a current for each target that depends on all draws before it.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not, or why |
| --- | --- |
| Save each target's current | A neuron's saved item would depend on the stimuli, and a branch would have to match them with its origin's. Each target's delay would need saved history too. |
| Repeat the recursion from step 0 | A resume after an hour takes 36 million draws a target. |
| Begin anew at anchors, 40 `tau` early | The cost grows with `tau`, and it is not exact. |
| Halve intervals with bridges | Exact, but 32 levels are 32 doubles a target. |
| Bridges in base 256 | 5 doubles a target, but up to 1,000 draws to reach a point. A script pays that for each of its changes. |
| Bridges in base 16 | **Chosen.** 10 doubles a target, at most 128 draws to any point, and 16/15 of a draw for the next. |

The first millisecond after a resume of 64 neurons took 3.5 ms at an age of one second, and 4.1 ms at an hour. On 20,000 neurons with a draw
in every step, it costs about what `noise_generator` does.

## Changes in a script

In NEST the currents relax towards new values. The process is linear, so a section is its own stationary path plus an offset that decays, and
the offset follows from the last currents before it. Those are again a function of keys, which the section lists as `earlier`. A script drops entries
after 17 `tau`, when less is left of them than a deviate's last digit. In a loop that set `mean` every 2 ms at a `tau` of 50 ms on 10,000 neurons, the 2nd
call took 0.24 s and the 120th 0.55 s. The list would stop growing at 425 entries.

A reference to the earlier section by name was rejected: sections that are over could then not be dropped. Holding the currents until the next draw
needed nothing new, since it is a section with `std` 0 and an endless `tau`.
