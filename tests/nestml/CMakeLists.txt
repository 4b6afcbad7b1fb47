spikemux_add_test(nestml spikemux::nestml)
