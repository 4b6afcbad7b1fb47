# Bug 133: some unsupported lines ended with a plain Python error

**Found by.** A model that tested PyNEST scripts on 0.4.0 independently, beside NEST 3.10.

**How it showed.** `import nest.visualization`, `from nest import Disconnect` and `Parameter.apply` gave status 1.

**Cause.** Only the package's own attributes were caught.

**Fix.** A finder refuses imports below `nest`, with an error that is also an `ImportError`. The submodules and
`Parameter` refuse unknown attributes.

**Test.** `tests/python/test_nest_scripts.py`: `test_an_import_of_what_is_lacking_is_refused_by_name`.
