# Refusing a NESTML text, while stored runs with it still open

## The problem

Six bugs of 0.10.0 were guesses: at the weight (2602), the order of two spikes (2606), a unit (2608 to 2610) and a chain of comparisons (2611). The manual promised none of these forms, so each is now refused by name.
But a run stores its text, and every reader compiles it again. A refusal in the compiler would lock the user out of the record of a stored run.

## Options

| Option | Why not |
| --- | --- |
| Give each form a meaning | NESTML 8 and 9 disagree on most of them, or refuse them. Taking another variable for the weight changes the digest and the checkpoint's contents. |
| A quirk for each old reading | It would keep six wrong readings alive, in branches too. |
| Skip the compiler in readers | The model's digest, its recordables and the replay of weights all need it. |
| **The compiler notes an objection and goes on** | Chosen. |

## The design

`Findings::object` is `refuse` without the throw. The first objection ends up in the model's `Verdict`. `refuse_objections`, which every new or resumed run and `plan` pass, throws it, and so does `spikemux models`. Readers never look at it.
So a stored run opens, `status` names the mistake, and the run cannot go on, even with `--accept-earlier-results`.

Where a form was promised, it got its text's meaning instead (2601, 2605, 2608, 2612, 2614, 2615, 2663, 2664). The compiler then notes `was_misread`, by which the judgement of a stored run knows that it needs acceptance.

## Units

Two bugs had one cause, from opposite sides. NESTML's code puts a number for each unit that is not NEST's, such as 1000 for `s`, and it drops all other factors. `x += spikes` was accepted although the port carries such a number,
and `ms / s` was refused although it does. A `Unit` now carries that number as `rescaling`. A ratio is right if its factor is its rescaling, and a rescaled unit may not meet a plain number.

## What was checked against NESTML

NESTML 8.3.0 with NEST 3.11 gave the values for a lone marked port, and its generated code shows the timer's rate and `ms / s`. Of its library, 32 of 40 files are now accepted, where 12 were. With a current and spikes of both signs, its `iaf_psc_exp`, `aeif_cond_exp` and `mat2_psc_exp` gave NESTML's spikes. `iaf_psc_delta` did not, since 8.3.0 adds spikes to a refractory potential, against the text's own comment and unlike NESTML 9.
The 50 neurons of both libraries and of this repository that 0.10.0 ran kept all their samples, and no file that it accepted is refused.

NESTML 9.1.0 could not be run for these fixes, since the ODE-toolbox that it needs was not to be had. Its manual and templates were read, and its values in the bug reports were measured by those who found the bugs.
