spikemux_add_test(transport spikemux::transport)
