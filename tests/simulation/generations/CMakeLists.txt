file(GLOB agreement CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/launch/agreement/*.cpp)
add_executable(generation_simulation main.cpp story.cpp safety_stories.cpp timing_stories.cpp fleet.cpp launcher.cpp
                                     successions.cpp ${agreement})
spikemux_set_flags(generation_simulation)
target_link_libraries(generation_simulation PRIVATE simulated_world)

add_test(NAME simulation.AgreesOnGenerations COMMAND generation_simulation 1 300)
add_test(NAME simulation.EvictsAmongManyMachines COMMAND generation_simulation large 150)
add_test(NAME simulation.ReplacedMachinesLoseNoStep COMMAND generation_simulation successions 600)
set_tests_properties(simulation.AgreesOnGenerations simulation.EvictsAmongManyMachines
                     simulation.ReplacedMachinesLoseNoStep PROPERTIES LABELS simulation_on_one_thread TIMEOUT 900 COST 200)
