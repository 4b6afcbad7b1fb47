// Turns a run's folder into what users' tools read. All of it streams, and none of it disturbs a live run.
// A bad request is an InputError; a failure to write is an Error. An empty `output` is standard output.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "simulator/model/branches/recordings.hpp"
#include "simulator/model/vitals.hpp"

namespace spikemux::sim {

struct SampledSynapse {
  SourceId source = 0;
  double weight = 0;  ///< Before any learning.
};

/// For each of some ascending neurons, the synapses of a type onto it, in the order of a weight_sampler's
/// indices.
struct FoundSynapses {
  std::vector<std::vector<SampledSynapse>> lists;
  Step until = 0;  ///< After this step a branch may have changed their gain.
};

/// With the gains of that step, which never goes back.
using FindSynapses = std::function<FoundSynapses(std::span<const SourceId> targets, Step step)>;

/// A run's folder, and what its record and its model file do not say. That is read only when it is needed.
struct RunFolder {
  RunFolder(std::filesystem::path folder) : path(std::move(folder)) {}

  std::filesystem::path path;
  bool has_report = true;  ///< False if report.json, even if there is one, is not of this run's end.
  /// Those of a branch's origins.
  std::function<std::vector<Recording>()> past_recordings = [] { return std::vector<Recording>(); };
  /// For a weight_sampler, which must outlive the result.
  std::function<FindSynapses(const Recorder&)> find_synapses;
};

enum class SpikeFormat {
  text,    ///< ID STEP
  nest,    ///< As NEST's ASCII recorder writes it.
  gdf,     ///< For Neo's NestIO.
  sonata,  ///< HDF5. Needs a file.
  binary   ///< A line of JSON that describes the run, then a step and an id, both uint32, for each spike.
};

/// Both ends of the time window are included.
struct SpikeFilter {
  std::optional<std::string> population = {};
  std::optional<double> from_ms = {};
  std::optional<double> to_ms = {};
  std::optional<std::string> neurons = {};  ///< Ids such as 1-100,205.
};

/// Returns the last step that the folder's record holds.
Step export_spikes(const RunFolder& run, SpikeFormat format, const SpikeFilter& filter,
                   const std::filesystem::path& output);

struct Windows {
  std::optional<double> window_ms;  ///< By default, all the time.
  std::optional<double> bin_ms;     ///< For correlations.
};

/// Rates, CV and correlations by window and population, as CSV. Returns the last step that the folder's
/// record holds.
Step export_statistics(const RunFolder& run, const SpikeFilter& filter, const Windows& windows,
                       const std::filesystem::path& output);

enum class TraceFormat {
  csv,
  nest,    ///< As NEST's ASCII recorder writes a multimeter's data.
  sonata,  ///< A report, in HDF5. Needs a file.
  binary   ///< The columns of csv, as a BinaryTable.
};

/// A recorder's samples. Returns the last step that the folder's record holds.
Step export_traces(const RunFolder& run, const std::string& recorder, TraceFormat format,
                   const SpikeFilter& filter, const std::filesystem::path& output);

struct Comparison {
  bool equal = false;
  std::string summary;  ///< One line: what is equal, or the first difference.
  Step steps = 0;       ///< That both records cover, if they are equal.
};

/// Records that cover different numbers of steps are not equal. Samples count where both have them.
Comparison compare_runs(const RunFolder& first, const RunFolder& second);

/// Takes neurons as they are numbered inside, from 0, and a delay in steps.
using WeightRow =
    std::function<void(SourceId source, SourceId target, Receptor receptor, double weight, Step delay)>;

enum class WeightFormat {
  csv,    ///< An edge file, which a model can load.
  binary  ///< Its columns, as a BinaryTable.
};

/// Writes the rows that `produce` gives. They have a receptor_type if the synapse type reaches a numbered
/// port.
void export_weights(const Model& model, SynapseType type, WeightFormat format,
                    const std::filesystem::path& output,
                    const std::function<void(const WeightRow&)>& produce);

/// A raster, the populations' rates, the `vitals` unless neurons are chosen, the recorders' samples and where
/// the time went, as .svg, .png or .pdf. Returns the last step that the folder's record holds.
Step plot_run(const RunFolder& run, const SpikeFilter& filter, const std::filesystem::path& output,
              const VitalsCourse& vitals = {});

}  // namespace spikemux::sim
