# Bug 630: `plan` accepted models that `run` refuses

**Found** in the project's own documents, and shown on 0.7.1 by a model that had not written the code.

**How it showed.** `plan` passed a drawn `V_th` below `V_reset`, so the job failed only after its wait in the queue.

**Cause.** Only a run checked the drawn values of neurons and the streams of populations.

**Fix.** `plan` and `rehearse` make the same checks. They may have to draw every neuron's parameters for that. `plan` still cannot see what only the build finds, such as a mask with too few partners, and it accepts a `rescale`, since it also checks the files of branches.

**Test.** `tests/cli/input/test_model_refusals.py`: `forecasts_refuse_the_neurons_that_a_run_refuses`.
