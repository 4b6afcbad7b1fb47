# Installs the libraries that an application embeds, as the CMake package `spikemux`, and the program if it is built.
include(CMakePackageConfigHelpers)

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/spikemux)

install(TARGETS spikemux_base spikemux_transport spikemux_exchange spikemux_checkpoint
        EXPORT spikemux-targets COMPONENT library)
install(EXPORT spikemux-targets NAMESPACE spikemux:: DESTINATION ${package_folder} COMPONENT library)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/spikemux TYPE INCLUDE COMPONENT library)

# A file of its own, so that only an application that asks for it needs MPI.
if(TARGET spikemux_mpi)
  install(TARGETS spikemux_mpi EXPORT spikemux-mpi-targets COMPONENT library)
  install(EXPORT spikemux-mpi-targets NAMESPACE spikemux:: DESTINATION ${package_folder} COMPONENT library)
endif()

write_basic_package_version_file(spikemux-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_LIST_DIR}/spikemux-config.cmake ${PROJECT_BINARY_DIR}/spikemux-config-version.cmake
        DESTINATION ${package_folder} COMPONENT library)

if(TARGET spikemux)
  install(TARGETS spikemux COMPONENT program)
  configure_file(${PROJECT_SOURCE_DIR}/src/cli/spikemux-job ${PROJECT_BINARY_DIR}/bin/spikemux-job COPYONLY)
  install(PROGRAMS ${PROJECT_SOURCE_DIR}/src/cli/spikemux-job TYPE BIN COMPONENT program)
endif()
