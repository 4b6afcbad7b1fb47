spikemux_add_library(changes PUBLIC spikemux::model PRIVATE spikemux::dynamics spikemux::numerics)
target_include_directories(spikemux_changes SYSTEM PRIVATE ${TOML_INCLUDE_DIR})
target_compile_definitions(spikemux_changes PRIVATE TOML_HEADER_ONLY=0 TOML_FLOAT_CHARCONV=1)
