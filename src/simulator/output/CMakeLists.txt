option(SPIKEMUX_HDF5 "Export SONATA files, if HDF5 is found" ON)
option(SPIKEMUX_CAIRO "Plot to PNG and PDF, if cairo is found" ON)

find_package(nlohmann_json REQUIRED)
spikemux_add_library(output EXCLUDE "/optional/" PUBLIC spikemux::model
                     PRIVATE spikemux::checkpoint nlohmann_json::nlohmann_json)

if(SPIKEMUX_HDF5)
  find_package(HDF5 COMPONENTS C)
endif()
if(SPIKEMUX_HDF5 AND HDF5_FOUND)
  target_sources(spikemux_output PRIVATE optional/sonata.cpp optional/sonata_report.cpp)
  target_link_libraries(spikemux_output PRIVATE HDF5::HDF5)
  target_compile_definitions(spikemux_output PUBLIC SPIKEMUX_HAS_HDF5)
endif()

if(SPIKEMUX_CAIRO)
  pkg_check_modules(cairo IMPORTED_TARGET GLOBAL cairo)
endif()
if(SPIKEMUX_CAIRO AND cairo_FOUND)
  target_sources(spikemux_output PRIVATE optional/cairo_picture.cpp)
  target_link_libraries(spikemux_output PRIVATE PkgConfig::cairo)
  target_compile_definitions(spikemux_output PUBLIC SPIKEMUX_HAS_CAIRO)
endif()
