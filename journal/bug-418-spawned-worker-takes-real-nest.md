# Bug 418: a spawned worker can import a real NEST (open)

**Found by.** A model that tested the fix of bug 376.

**How it shows.** A script puts NEST's folder at the front of `sys.path`. It gets spikemux, but its spawned workers get NEST, without `--out` or the layout. So too if a fork server preloads `nest` from `PYTHONPATH`.

**Cause.** The script finds `nest` in `sys.modules`. A worker finds it by `sys.path`, where `provision.provide` counts on `on_path` standing before NEST.

**Why it is open.** No fix was tried. One must run code in the worker before it imports the script, through a `sitecustomize` or a hook in `multiprocessing`, which would touch every script's children.

**Test.** `test_a_spawned_worker_gets_this_nest_although_the_script_names_nests_folder`, expected to fail.
