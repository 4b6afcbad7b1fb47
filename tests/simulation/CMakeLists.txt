# It runs on one thread, so the thread sanitizer has nothing to find.
if(SPIKEMUX_SANITIZE MATCHES thread)
  return()
endif()

set(world capacity.cpp checker.cpp disk.cpp fiber.cpp host.cpp model.cpp network.cpp process.cpp script.cpp timeline.cpp
          volume.cpp witness_store.cpp)
add_library(simulated_world STATIC ${world})
spikemux_set_flags(simulated_world)
target_include_directories(simulated_world PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulated_world PUBLIC spikemux::checkpoint spikemux::exchange fmt::fmt)
add_subdirectory(folder_witness)
add_subdirectory(generations)
if(NOT SPIKEMUX_SANITIZE)  # which would take minutes
  add_subdirectory(large)
endif()
add_subdirectory(power)
add_subdirectory(sleepers)

file(GLOB sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cpp histories/*.cpp)
list(REMOVE_ITEM sources ${world})
add_executable(fault_simulation ${sources})
spikemux_set_flags(fault_simulation)
target_link_libraries(fault_simulation PRIVATE simulated_world)

set(seeds 3000)
if(SPIKEMUX_SANITIZE)
  set(seeds 200)
endif()
add_test(NAME simulation.KeepsThePromises COMMAND fault_simulation --count ${seeds})
add_test(NAME simulation.KeepsThemWithSlices COMMAND fault_simulation --first 1000000000 --count ${seeds})
math(EXPR fewer "${seeds} / 4")
add_test(NAME simulation.KeepsThemWithLongRecords COMMAND fault_simulation --first 250000000 --count ${fewer})
add_test(NAME simulation.KeepsThemWithLongRecordsAndSlices COMMAND fault_simulation --first 1750000000 --count ${fewer})
add_test(NAME simulation.KeepsTheSaveBeforeAnUnsavedOnesAnchor COMMAND fault_simulation --first 1000015789 --count 1)
add_test(NAME simulation.TrustsAMendedLink COMMAND fault_simulation --first 1000006840 --count 1)
add_test(NAME simulation.OutlivesABadSectorInASentCopy COMMAND fault_simulation --first 1000500198 --count 1)
add_test(NAME simulation.OutlivesABadSectorInASentPart COMMAND fault_simulation --first 1000503432 --count 1)
add_test(NAME simulation.HistoriesLoseNoReportedStep COMMAND fault_simulation --first 2000000000 --count ${seeds})
math(EXPR plots "${seeds} / 3")
add_test(NAME simulation.RewritingsLoseNoReportedStep COMMAND fault_simulation --first 3000000000 --count ${plots})
math(EXPR adoptions "${seeds} / 10")
add_test(NAME simulation.KeepsThemWhileShardsMove COMMAND fault_simulation --first 1500000000 --count ${adoptions})
add_test(NAME simulation.KeepsThemInLiveMoves COMMAND fault_simulation --first 1125000000 --count ${adoptions})
add_test(NAME simulation.KeepsThemWithChanges COMMAND fault_simulation --first 1100000000 --count ${adoptions})
add_test(NAME simulation.MendsKeptSteps COMMAND fault_simulation --first 50000000 --count ${adoptions})
add_test(NAME simulation.MendsKeptStepsWithSlices COMMAND fault_simulation --first 1050000000 --count ${adoptions})
add_test(NAME simulation.KeepsThemAheadOfRecoveries COMMAND fault_simulation --first 1060000000 --count ${adoptions})
add_test(NAME simulation.KeepsThemAheadWithLongRecords COMMAND fault_simulation --first 260000000 --count ${fewer})
add_test(NAME simulation.KeepsThemAheadWithLongRecordsAndSlices COMMAND fault_simulation --first 1760000000 --count ${fewer})
add_test(NAME simulation.KeepsThemAheadInLiveMoves COMMAND fault_simulation --first 1135000000 --count ${adoptions})
math(EXPR large "${seeds} / 30")
add_test(NAME simulation.KeepsThemAheadOfAdoptions COMMAND fault_simulation --first 1510000000 --count ${large})
add_test(NAME simulation.ReplaysExactly COMMAND fault_simulation --first 5001 --count 50 --twice)
set_tests_properties(simulation.KeepsThePromises simulation.KeepsThemWithSlices simulation.ReplaysExactly
                     simulation.KeepsTheSaveBeforeAnUnsavedOnesAnchor simulation.TrustsAMendedLink
                     simulation.HistoriesLoseNoReportedStep simulation.RewritingsLoseNoReportedStep
                     simulation.OutlivesABadSectorInASentCopy simulation.OutlivesABadSectorInASentPart
                     simulation.KeepsThemWhileShardsMove simulation.KeepsThemInLiveMoves simulation.KeepsThemWithChanges
                     simulation.KeepsThemWithLongRecords simulation.KeepsThemWithLongRecordsAndSlices
                     simulation.MendsKeptSteps simulation.MendsKeptStepsWithSlices
                     simulation.KeepsThemAheadOfRecoveries simulation.KeepsThemAheadOfAdoptions
                     simulation.KeepsThemAheadWithLongRecords simulation.KeepsThemAheadWithLongRecordsAndSlices
                     simulation.KeepsThemAheadInLiveMoves
                     PROPERTIES LABELS simulation TIMEOUT 900 COST 200)
