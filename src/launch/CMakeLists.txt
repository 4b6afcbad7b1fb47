find_package(nlohmann_json REQUIRED)
pkg_check_modules(hwloc REQUIRED IMPORTED_TARGET GLOBAL hwloc)
spikemux_add_library(
  launch
  PUBLIC spikemux::engine spikemux::checkpoint spikemux::transport spikemux::changes nlohmann_json::nlohmann_json
  PRIVATE spikemux::reference spikemux::wiring spikemux::dynamics spikemux::numerics PkgConfig::hwloc PkgConfig::sodium $<TARGET_NAME_IF_EXISTS:spikemux::mpi>)
target_compile_definitions(spikemux_launch PRIVATE SPIKEMUX_VERSION="${PROJECT_VERSION}")
# The converter rewrites model files.
target_include_directories(spikemux_launch SYSTEM PRIVATE ${TOML_INCLUDE_DIR})
target_compile_definitions(spikemux_launch PRIVATE TOML_HEADER_ONLY=0 TOML_FLOAT_CHARCONV=1)

# libcurl is loaded when it is first needed, so the build takes only its headers.
option(SPIKEMUX_ETCD "Keep a witness in etcd, if libcurl is found" ON)
if(SPIKEMUX_ETCD)
  find_path(CURL_INCLUDE_DIR curl/curl.h)
endif()
if(SPIKEMUX_ETCD AND CURL_INCLUDE_DIR)
  # Last, since the folder may also hold the C headers of another compiler.
  set_source_files_properties(witness/grpc_client.cpp PROPERTIES COMPILE_DEFINITIONS SPIKEMUX_HAS_CURL
                                                                 COMPILE_OPTIONS -idirafter${CURL_INCLUDE_DIR})
  target_link_libraries(spikemux_launch PRIVATE ${CMAKE_DL_LIBS})
endif()
