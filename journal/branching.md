# How a branch gets its past

## The problem

Every condition of an experiment repeated its warm-up. A branch needs another run's checkpoint and record under a model
with another digest, on any layout and on machines that each hold only a share of those files.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| The launcher copies the files and rewrites their digests | The digest covers the wiring, which is known only after the build. Shares that lie on other machines would need a second way of moving parts. |
| Hard links or copies inside the new folder, read like a departed machine's | Links let damage to one run reach the other. Copies write every byte twice, since the recovery rewrites them anyway. |
| The first recovery also searches the origin's folder | Chosen. A recovery already checks files, deals items out to a new layout, and restores the record on two disks. It only has to accept one other digest, up to one step. |

## What a branch must not do

A run that loses its files recomputes from step 0. For a branch that would give a record of the new model from the start:
plausible, and wrong. So a branch keeps its first checkpoint for good, falls back to the origin after that, and then refuses.

Two runs of one model can now have different pasts. A branch's files therefore carry the model's digest mixed with the origin's
digest and step, so that neither takes the other's files from a subfolder.

After a crash the machines' folders can be one save apart. The origin's step is the new manifest's revision, so the latest wins
by the rule that already picks the newest options.

## The wiring comparison

It names the keys that it knows, and ends with each projection's digest. A key that is added later and forgotten here is then
still refused, only with a vaguer message.

## Wrong guesses

The engine seemed to load any item under any parameters. But equal `tsodyks2_synapse` types share a row and its state, and a
branch can make two types equal whose states differ. The result then depended on `--compression`. In a branch those types
now keep their own rows, which slows only a model with many copies of one such type.

The input grid seemed to follow from the wiring alone. It also takes `x`, and `lambda` where additive learning starts from 0. Freezing
such a rule would have rounded its learned weights to whole numbers. A branch with another grid is now refused.

Release 0.3.0 promised that any parameter acts from the next step on, and its tests only compared layouts of the branch. Against NEST,
four were wrong: `tau_minus` (a checkpoint derived a neuron's last traces from the first, with the new value), a longer `tau_plus`
(the spikes it needs were trimmed, by each process's rows), `V_reset` of a refractory `iaf_cond_exp`, and `refractory_input` switched off over held input.
`tests/data/branches` now has NEST's result for every parameter. [branch-changes.md](branch-changes.md) has the design.
