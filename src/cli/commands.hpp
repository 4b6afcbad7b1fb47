// The commands, each as a function from its parsed arguments to the exit status.
#pragma once

#include "launch/crew/crew.hpp"
#include "launch/launch.hpp"
#include "simulator/output/output.hpp"
#include "simulator/output/weights/summaries.hpp"
#include "simulator/output/weights/synapse_filter.hpp"

namespace spikemux::cli {

/// The arguments of all commands. Each command uses its own.
struct Arguments {
  launch::Request request;
  launch::CrewOptions crew;
  int descriptor = -1;  ///< For the output of `answers`.
  Path second_folder;
  std::vector<Path> other_folders;
  Path output;
  sim::SpikeFormat format = sim::SpikeFormat::text;
  sim::SpikeFilter filter;
  sim::Windows windows;
  sim::SynapseFilter synapses;
  sim::WeightSummary summary;
  std::string recorder;
  std::string expression;
  double step_ms = 0.1;
  std::optional<std::string> population;
  std::uint32_t sample_size = 256;
  std::uint64_t sample_seed = 0;
  sim::TraceFormat trace_format = sim::TraceFormat::csv;
  sim::WeightFormat weight_format = sim::WeightFormat::csv;
  std::optional<double> rate_hz;
  Path rates_from;
  Path among;
  std::optional<Rank> rank;
  std::optional<Machine> machines;
  Machine disks = 1;
  double real_time_factor = 1;
  bool plans_branch = false;
  bool plans_script = false;
  bool json = false;
  bool binary = false;
  bool outline = false;
};

using Command = int (*)(const Arguments&);

int compare(const Arguments& arguments);
int verify(const Arguments& arguments);
int spikes(const Arguments& arguments);
int stats(const Arguments& arguments);
int traces(const Arguments& arguments);
int weights(const Arguments& arguments);
int plot(const Arguments& arguments);
int status(const Arguments& arguments);
int plan(const Arguments& arguments);
int rehearse(const Arguments& arguments);
int models(const Arguments& arguments);
int positions(const Arguments& arguments);
int census(const Arguments& arguments);
int connections(const Arguments& arguments);
int bounds(const Arguments& arguments);
int sample_keys(const Arguments& arguments);

}  // namespace spikemux::cli
