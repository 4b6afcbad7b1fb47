# Bug 1120: a lost log ended a kept run early, with success

**Found** in 0.8.2's tests by a model that had not written the code. 0.8.1 has it too.

**How it showed.** After a script's last `Simulate`, its machine lost `changes.log` and the spare, and rank 0 was killed. The script had seen 1,050 steps, but its kept run was `finished` at step 900. All machines exited with 0.

**Cause.** Rank 0 sees a gap in its log only by the number of a request ([1091](1091-a-lost-log-ended-a-script.md)). A script with nothing left to send just closed its socket, so the short log was ended as if it were whole.

**Fix.** Before a script ends a kept run, it reads one neuron's potential, and ignores the answer. A gap is then a fault as in any other call: several machines start anew, and one machine raises `RunStopped`. Comparing the last step with the script's clock would have missed lost changes of weights. The cost is one request for each kept run.

**Not covered.** The log is not compared again after that answer, while the run makes its last save. A script that is killed asks nothing.

**Tests.** In `tests/python/test_nest_log.py`: `test_a_kept_run_ends_at_the_scripts_clock_if_the_log_is_lost_after_the_last_call` and `test_a_kept_run_that_has_lost_its_last_changes_does_not_end_in_silence`.
