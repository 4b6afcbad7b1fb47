// Lists some of a model's connections as a run would draw them, and keeps no others.
#include <algorithm>
#include <atomic>
#include <tuple>

#include "base/affordable_threads.hpp"
#include "base/reading.hpp"
#include "cli/commands.hpp"
#include "launch/status/outcome.hpp"
#include "simulator/output/binary_table.hpp"
#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/selection.hpp"
#include "simulator/wiring/wiring.hpp"
#include "spikemux/errors.hpp"
#include "spikemux/workers.hpp"

namespace spikemux::cli {
namespace {

constexpr std::size_t targets_at_once = 256;
// The bits of a neuron's byte in the file of `--among`.
constexpr char as_source = 1;
constexpr char as_target = 2;

struct Row {
  SourceId source;
  SourceId target;
  Step delay;
  double weight;
};

std::string read_choice(const Path& file, std::size_t neurons) {
  if (file.empty()) return std::string(neurons, as_source | as_target);
  std::string choice =
      FileReader::open_given(file, "cannot read " + file.string(), FileReader::Kinds::streams_too)
          .text(neurons);
  if (choice.size() < neurons) throw InputError(file.string() + " must have a byte for each neuron");
  return choice;
}

/// By target and source, as `weights` has them. Those of one pair stay in the order of their drawing.
std::vector<Row> rows_onto(std::span<const SourceId> targets, const sim::Wiring& wiring,
                           const std::string& choice) {
  std::vector<Row> rows;
  wiring.draw(targets, sim::Detail::all, [&](const sim::ConnectionBatch& batch) {
    for (std::size_t i = 0; i < batch.sources.size(); ++i) {
      if ((choice[batch.sources[i]] & as_source) != 0)
        rows.push_back({batch.sources[i], targets[batch.targets[i]], batch.delays[i], batch.weight(i)});
    }
  });
  std::ranges::stable_sort(rows, {}, [](const Row& row) { return std::tuple(row.target, row.source); });
  return rows;
}

std::vector<std::vector<Row>> draw_parts(const sim::Model& model, const std::string& choice) {
  const auto is_target = [&](SourceId neuron) { return (choice[neuron] & as_target) != 0; };
  std::vector<SourceId> targets;
  for (SourceId neuron = 0; neuron < choice.size(); ++neuron) {
    if (is_target(neuron)) targets.push_back(neuron);
  }
  const sim::Wiring wiring(model, is_target);
  std::vector<std::vector<Row>> parts(targets.size() / targets_at_once + 1);
  const std::size_t workers = std::min<std::size_t>(affordable_threads(), parts.size());
  std::atomic<std::size_t> next = 0;
  make_thread_pool(static_cast<Worker>(workers))->run([&](Worker /*worker*/) {
    for (std::size_t part = 0; (part = next++) < parts.size();) {
      const auto rest = std::span(targets).subspan(part * targets_at_once);
      parts[part] = rows_onto(rest.first(std::min(targets_at_once, rest.size())), wiring, choice);
    }
  });
  return parts;
}

}  // namespace

int connections(const Arguments& arguments) {
  const sim::Model model = sim::load_model(arguments.request.model_file.value(), arguments.request.overrides);
  const auto parts = draw_parts(model, read_choice(arguments.among, model.neurons()));
  const sim::TimeScale time(model.step_ms);
  const sim::NeuronIds id(model);
  sim::OutputStream out(arguments.output);
  sim::BinaryTable table(out, {{"source", "target"}, {"weight", "delay"}});
  for (const std::vector<Row>& rows : parts) {
    for (const Row& row : rows)
      table.id(id(row.source)).id(id(row.target)).real(row.weight).real(time.milliseconds(row.delay));
  }
  out.finish();
  return launch::exit_finished;
}

}  // namespace spikemux::cli
