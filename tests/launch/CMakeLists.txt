if(TARGET spikemux::launch)
  spikemux_add_test(launch spikemux::launch)
endif()
