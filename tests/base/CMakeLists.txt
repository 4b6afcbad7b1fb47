spikemux_add_test(base spikemux::base ${CMAKE_DL_LIBS})
