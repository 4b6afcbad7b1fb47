# toml++ is compiled in (toml_library.cpp): its packaged builds read and write numbers through streams,
# which is slow and writes 0.1 as 0.10000000000000001.
pkg_check_modules(toml QUIET tomlplusplus)
find_path(TOML_INCLUDE_DIR toml++/toml.h HINTS ${toml_INCLUDE_DIRS} REQUIRED)
spikemux_add_library(model PUBLIC spikemux::base spikemux::neurons spikemux::stimuli spikemux::space
                     PRIVATE spikemux::numerics spikemux::nestml)
target_include_directories(spikemux_model SYSTEM PRIVATE ${TOML_INCLUDE_DIR})
target_compile_definitions(spikemux_model PRIVATE TOML_HEADER_ONLY=0 TOML_FLOAT_CHARCONV=1)
