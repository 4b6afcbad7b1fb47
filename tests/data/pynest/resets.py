"""What ResetKernel makes of each attribute that a script can set, and of the environment."""

import os

import nest

nest.verbosity = nest.VerbosityLevel.QUIET
for folder in ("weak", "job"):
    os.mkdir(folder)
CHANGES = [
    {"adaptive_target_buffers": False},
    {"buffer_size_spike_data": 4},
    {"buffer_size_target_data": 4},
    {"data_path": "weak"},
    {"data_prefix": "x_"},
    {"eprop_learning_window": 500.0},
    {"eprop_reset_neurons_on_update": False},
    {"eprop_update_interval": 2000.0},
    {"growth_factor_buffer_target_data": 3.0},
    {"keep_source_table": False},
    {"local_num_threads": 2},
    {"max_buffer_size_target_data": 1024},
    {"min_delay": 0.5, "max_delay": 2.0},
    {"overwrite_files": True},
    {"print_time": True},
    {"resolution": 0.2},
    {"rng_seed": 5},
    {"rng_type": "mt19937"},
    {"spike_buffer_grow_extra": 1.0},
    {"spike_buffer_shrink_limit": 0.4},
    {"spike_buffer_shrink_spare": 0.2},
    {"structural_plasticity_update_interval": 100.0},
    {"total_num_virtual_procs": 2},
    {"use_compressed_spikes": False},
    {"use_wfr": False},
    {"verbosity": nest.VerbosityLevel.FATAL},
    {"wfr_comm_interval": 2.0},
    {"wfr_interpolation_order": 1},
    {"wfr_max_iterations": 30},
    {"wfr_tol": 0.001},
]
for change in CHANGES:
    nest.set(**change)
    before = nest.GetKernelStatus(list(change))
    nest.ResetKernel()
    print(*change, *before, *nest.GetKernelStatus(list(change)))

for variables in ({}, {"NEST_DATA_PATH": "job"}, {"NEST_DATA_PREFIX": "y_"}, {"NEST_DATA_PREFIX": ""}):
    os.environ.update(variables)
    nest.ResetKernel()
    recorder = nest.Create("spike_recorder", params={"record_to": "ascii"})
    nest.Simulate(1.0)
    print(*recorder.filenames, os.path.exists(*recorder.filenames))
print(nest.__version__, nest.GetDefaults("izhikevich", ["V_m", "U_m"]))
