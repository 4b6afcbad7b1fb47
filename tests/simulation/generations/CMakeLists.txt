file(GLOB agreement CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/launch/agreement/*.cpp)
add_executable(generation_simulation main.cpp story.cpp safety_stories.cpp timing_stories.cpp fleet.cpp launcher.cpp
                                     successions.cpp wide_story.cpp ${agreement})
spikemux_set_flags(generation_simulation)
target_link_libraries(generation_simulation PRIVATE simulated_world)

# In parts, since each seed takes seconds under the address sanitizer.
foreach(first RANGE 1 300 50)
  add_test(NAME simulation.AgreesOnGenerations/${first} COMMAND generation_simulation ${first} 50)
  list(APPEND parts simulation.AgreesOnGenerations/${first})
endforeach()
add_test(NAME simulation.EvictsAmongManyMachines COMMAND generation_simulation large 150)
set(wide 1000)
if(SPIKEMUX_SANITIZE)
  set(wide 100)
endif()
add_test(NAME simulation.AgreesInRings COMMAND generation_simulation 1 20 8)
add_test(NAME simulation.EvictsOnNarrowLinks COMMAND generation_simulation wide 64 20)
add_test(NAME simulation.EvictsOnNarrowLinksAmongAThousand COMMAND generation_simulation wide ${wide})
add_test(NAME simulation.ReplacedMachinesLoseNoStep COMMAND generation_simulation successions 600)
set_tests_properties(${parts} simulation.EvictsAmongManyMachines simulation.AgreesInRings
                     simulation.EvictsOnNarrowLinks simulation.EvictsOnNarrowLinksAmongAThousand
                     simulation.ReplacedMachinesLoseNoStep PROPERTIES LABELS simulation_on_one_thread TIMEOUT 900 COST 200)
