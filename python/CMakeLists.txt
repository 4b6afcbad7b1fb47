# The wheel's build: the program, placed inside the Python package.
cmake_minimum_required(VERSION 3.22)
project(spikemux_wheel LANGUAGES C CXX)

option(SPIKEMUX_SIMULATOR "The package needs the simulator" ON)
set(CMAKE_INSTALL_RPATH_USE_LINK_PATH ON)  # Libraries from a cluster's modules are found without the modules.
add_subdirectory(.. spikemux)
install(TARGETS spikemux RUNTIME DESTINATION spikemux/bin COMPONENT python)
install(PROGRAMS ../src/cli/spikemux-job DESTINATION ${SKBUILD_SCRIPTS_DIR} COMPONENT python)
