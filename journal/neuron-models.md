# One file for each neuron model

## The problem

A neuron model touched nine files, through two enums and chains of `if`. A model that one chain forgot ran as a parrot.

## Options

| Option | For | Against |
| --- | --- | --- |
| Virtual functions, as in NEST | Familiar | The equations must be inlined into a loop that is compiled for each vector target |
| A `switch` over an enum, with warnings as errors | A small change | Still one edit in each of several files |
| Equations as text, compiled by a generator | The shortest files | A second language and a build step, for five models |
| A struct for each model and one list of types (chosen) | The kernel and the reference are templates over the struct, and a table for everyone else is derived from the list | Each file needs Highway's include guard of six lines |

The equations have the operations of release 0.2.1 in their order, so all records are the same; see
[neuron-update.md](neuron-update.md) for the speed.

## What keeps digests and draws

- A model's number is its place in the list, so new ones are appended.
- The 13 released parameters keep their numbers as keys. A later one's key is a hash of its name, so that its model's file is all that
  knows of it. It enters the digest only where it is not at its default.
- A current from stimuli is added to the term that `I_e` gives, and only where it is not 0. So a stimulus that has not begun changes
  no bit, and it does not matter whether a neuron shares its subgroup with a stimulated one.

## What is checked

A missing member, or a parameter that is read but not listed, does not compile. A coefficient that a model forgets to set
is an error when its first neuron is set up, which the tests do for every listed model. Each is an `optional` until then. Filling them
with NaN would have been shorter, but extreme parameters can give a NaN of their own.
