if(NOT TARGET spikemux)
  return()
endif()

# Debian's pytest is visible only to Debian's Python, which need not be the first on the PATH.
find_program(SPIKEMUX_TEST_PYTHON python3 HINTS /usr/bin REQUIRED)

set(environment SPIKEMUX=$<TARGET_FILE:spikemux> PYTHONDONTWRITEBYTECODE=1 SPIKEMUX_SANITIZE=${SPIKEMUX_SANITIZE})
if(TARGET spikemux::mpi)
  list(APPEND environment SPIKEMUX_MPIEXEC=${MPIEXEC_EXECUTABLE})
endif()

# A sanitizer's library must be the first that a program loads.
if(NOT SPIKEMUX_SANITIZE)
  add_subdirectory(mocks)
  list(APPEND environment SPIKEMUX_MOCKS=${CMAKE_CURRENT_BINARY_DIR}/mocks)
endif()

# Every file runs in the release stage. Under a sanitizer, a test takes several times as long, so only these do.
# The thread sanitizer gets the files that bring threads together in a way that no other does.
set(with_threads
    branches/branch branches/gain branches/lesions branches/origins_of_machines branches/rescale
    disks/damaged_edges disks/refilled_disks
    evictions/evictions evictions/failing_machines
    folders/gather
    jobs/job_starts jobs/slurm jobs/tasks
    machines/busy_ports machines/hosts machines/members machines/pauses machines/slow_starts machines/tampering
    models/by_source models/expressions models/input_limits models/space models/stored_edges models/synapse_types
    models/varying_stimuli
    placement/balance placement/blocks placement/shards
    planning/rehearse
    results/chosen_weights results/recorders results/results results/slow_readers results/trace results/verify
    results/vitals results/whole_exports
    saving/change_logs saving/crashes saving/endings saving/replay saving/resume
    witness/witness)
# The address sanitizer also gets those in which one thread reads input, or folders that are old or damaged.
set(with_readers
    branches/branch_changes branches/branch_files branches/branch_keys branches/branch_signs branches/branch_stimuli
    branches/branch_twins
    disks/tight_disks
    folders/copied_folders folders/folders folders/folders_short_of_a_file folders/foreign_files
    folders/linked_folders folders/machine_files folders/marks folders/mixed_models folders/nested_clusters
    folders/private_files
    input/bad_input input/model_refusals input/printed_commands
    machines/shorter_lists machines/spelled_hosts
    models/adapting_neurons models/conductances models/draws models/draws_by_name models/edge_rows models/extreme_neurons
    models/receptor_ports models/section_names models/unusual_names
    releases/biased_redraws releases/doubtful_runs releases/earlier_mistakes releases/earlier_releases
    releases/migration releases/mixed_releases releases/settled_dopamine
    results/protected_outputs results/readers_of_folders results/readers_of_histories results/sampled_records
    witness/refreshed_backups)

file(GLOB_RECURSE files CONFIGURE_DEPENDS test_*.py)
foreach(chosen with_threads with_readers)
  list(TRANSFORM ${chosen} REPLACE "(.+)/(.+)" "${CMAKE_CURRENT_SOURCE_DIR}/\\1/test_\\2.py")
endforeach()
foreach(file ${with_threads} ${with_readers})
  if(NOT file IN_LIST files)
    message(FATAL_ERROR "${file} is gone. Take it out of the lists above, or name its successor there.")
  endif()
endforeach()
if(SPIKEMUX_SANITIZE MATCHES thread)
  set(files ${with_threads})
elseif(SPIKEMUX_SANITIZE)
  set(files ${with_threads} ${with_readers})
endif()
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})

# Single tests that take minutes under a sanitizer, and have a smaller sibling.
set(heavy "sample_of_many_synapses|nest_cases_(on_1x1|on_4x48|with_48)|lost_the_current_options|no_link_in_a_received_folder")

# These keep more than a core busy, or measure speeds. All others mostly wait.
set(computing "balance\\.|live_moves\\.|cut_copies\\.|starved_ranks\\.|automatic_saves|serves_another_run|more_processes_than")
# These take a minute or more, at least under a sanitizer, so they start first.
set(long nest_cases slow_sync_in_an_eviction rejoins_with_a_slow_disk takes_no_saved_step_back one_rack_goes_on
         only_with_the_option readers_open_it_whole)
list(JOIN long "|" long)

# One test for each test function, so that ctest can run them side by side.
foreach(file ${files})
  cmake_path(GET file STEM stem)
  string(REPLACE "test_" "cli." group ${stem})
  file(STRINGS ${file} definitions REGEX "^def test_")
  foreach(definition ${definitions})
    string(REGEX MATCH "^def test_([a-z0-9_]+)" matched ${definition})
    set(behaviour ${CMAKE_MATCH_1})
    set(name ${group}.${behaviour})
    if(SPIKEMUX_SANITIZE AND name MATCHES ${heavy})
      continue()
    endif()
    add_test(NAME ${name}
             COMMAND ${SPIKEMUX_TEST_PYTHON} -m pytest -q -p no:cacheprovider ${file}::test_${behaviour})
    set_tests_properties(${name} PROPERTIES TIMEOUT 900 ENVIRONMENT "${environment}")
    if(name MATCHES ${computing})
      spikemux_schedule(${name} cli computing COST 100)
    elseif(name MATCHES ${long})
      spikemux_schedule(${name} cli waiting COST 300)
    else()
      spikemux_schedule(${name} cli waiting COST 10)
    endif()
  endforeach()
endforeach()
