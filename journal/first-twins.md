# A branch stores its origin's first twins

## The problem

A lone Poisson train is drawn by the step of arrival. Twins with different delays must send the same spikes, so they all go by the delay of the twin that sends first.
Release 0.8.0 found that twin in the present model. A branch that changed it thus shifted the trains of twins that it had not touched (bugs 794, 830 and 853).

## Options

| Option | Why not |
| --- | --- |
| Better rules for the turn of a silent twin | Tried twice, and each rule had a counterexample. None can know a twin that is gone. |
| Draw all trains by the step of sending | It changes the bits of every model with Poisson input. |
| One stored delay in each twin | The delay that counts may differ for each target. A further key in a stimulus also disturbs how `branch` recognises stimuli, and a twin that a branch adds would lack it. |
| Store the delays in `run.json` | A run of the branch's `model.toml` would not equal the branch. |
| **Store the first twins in the model** | Chosen. |

## The design

A `[[first_twin]]` has only targets, delays and `draws`, and its turn is before that of every stimulus. The engine and the reference needed no change.

`branch` compares the two models neuron by neuron. With a delay that the neuron had in the origin, the spikes must arrive as they did. With a new delay, either the sending or the arrival must stay,
since a lone stimulus has always kept the arrival. Only where that fails does it store the first twins of that stream. So other branches have the digests and the records that 0.8.0 gives them.
Further branches inherit the key, whatever file they are given.

Two promises meet if a branch adds a twin that starts later, but before one that the origin has planned. The planned one keeps its noise, and the branch equals a run of its `model.toml`.
A run of the user's own file, which lacks the key, has other trains if the two delays differ.

## What it costs

If a stimulus has `draws`, `branch` reads the populations and stimuli of both models a few more times. Scripts' models are exempt, since they number their steps themselves.
