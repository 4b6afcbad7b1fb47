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

file(GLOB_RECURSE files CONFIGURE_DEPENDS test_*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})

# A file that is not named runs in every stage, and a name without a file does no harm.
macro(leave_out)
  foreach(subject ${ARGN})
    list(FILTER files EXCLUDE REGEX "/test_${subject}\\.py$")
  endforeach()
endmacro()

# These mostly wait, or start the program hundreds of times. The threads and messages that they use are also those of
# test_hosts.py, test_members.py and test_evictions.py.
if(SPIKEMUX_SANITIZE)
  leave_out(changed_lists cut_copies cut_off_witness evicted_machines failed_calls identity job_script majorities
            old_disks one_disk rejoining replaced_machines restarted_leader rivals starved_ranks upgraded_clusters)
  leave_out(cut_links job_faults job_mounts launchers second_faults spares)
endif()
if(SPIKEMUX_SANITIZE)
  leave_out(long_record)  # millions of spikes
  leave_out(kept_checkpoints learning_cortex quotas room_for_slices)  # millions of synapses
  leave_out(nestml)  # test_engine and test_nestml run its code
endif()
# These are about input and folders, which one thread reads.
if(SPIKEMUX_SANITIZE MATCHES thread)
  leave_out(bad_input branch_keys branch_twins copied_folders draws earlier_releases edge_rows doubtful_runs
            folders_short_of_a_file foreign_files linked_folders machine_files migration mixed_models sampled_records
            tight_disks unusual_names)
endif()
# Single tests that take minutes under a sanitizer, and have a smaller sibling.
set(heavy "sample_of_many_synapses|nest_cases_(on_1x1|on_4x48|with_48)|lost_the_current_options|no_link_in_a_received_folder")

# These keep more than a core busy, or measure speeds. All others mostly wait.
set(computing "balance\\.|cut_copies\\.|starved_ranks\\.|automatic_saves|serves_another_run|more_processes_than")
# These take a minute or two, so they start first.
set(long "nest_cases|slow_sync_in_an_eviction|rejoins_with_a_slow_disk|takes_no_saved_step_back")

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
