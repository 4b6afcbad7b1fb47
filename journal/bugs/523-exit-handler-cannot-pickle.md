# Bug 523: an exit handler could not pickle the script's results

**Found** in 0.7.1 by a model that had not written the code, in its test of everyday work with the Python package.

**How it showed.** A handler that pickled a namedtuple of the script's left an empty file, with the status 0.

**Cause.** When the handlers ran, `runpy` had made the command's own module `__main__` again.

**Fix.** That of [bug 522](522-unclosed-file-stays-empty.md). The same mistake stood in `__mp_main__`, which `multiprocessing` had bound to the
command's module, so a spawned worker could not return such a result either. Both names now give the script.

**Test.** `tests/python/test_nest_main_module.py`: `an_exit_handler_can_pickle_the_scripts_classes` and
`a_spawned_worker_can_return_the_scripts_classes`.
