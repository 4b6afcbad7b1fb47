spikemux_add_test(wiring spikemux::wiring spikemux::numerics)
target_compile_definitions(test_wiring PRIVATE SPIKEMUX_SPACE_CASES="${PROJECT_SOURCE_DIR}/tests/data/space/cases.txt")
