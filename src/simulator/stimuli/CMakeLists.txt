spikemux_add_library(stimuli PUBLIC spikemux::base)
