if(TARGET spikemux::launch)
  spikemux_add_test(launch spikemux::launch)
  # As the libraries have it. A second, inline parser would be mixed with theirs.
  target_compile_definitions(test_launch PRIVATE TOML_HEADER_ONLY=0 TOML_FLOAT_CHARCONV=1)
endif()
