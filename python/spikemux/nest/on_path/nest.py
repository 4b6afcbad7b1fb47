"""What a spawned worker imports. It has only the script's `sys.path` and environment."""

from spikemux.nest.provision import provide_in_worker

provide_in_worker()
