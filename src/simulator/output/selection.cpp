#include "simulator/output/selection.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/reading.hpp"
#include "simulator/changes/change_log.hpp"
#include "simulator/changes/changed_model.hpp"
#include "simulator/model/document/model_file.hpp"
#include "simulator/model/time_grid.hpp"
#include "simulator/model/values/names.hpp"
#include "simulator/output/id_ranges.hpp"

namespace spikemux::sim {
namespace {

Model model_of_run(const Path& run) {
  const Path copy = run / "model", file = copy / "model.toml";
  if (!is_there(file)) throw InputError(fmt::format("{} holds no run", run.string()));
  const bool has_changes = is_there(copy / change_log_name) || is_there(spare_log_in(copy));
  return has_changes ? parse_populations(changed_model(copy).text, file) : load_populations(file);
}

std::span<const Population> choose(const Model& model, const std::optional<std::string>& name) {
  const std::span<const Population> populations = named_populations(model, name);
  if (name && populations.front().recorded == 0)
    throw InputError("the population " + in_quotes(*name) + " was not recorded");
  return populations;
}

std::vector<SourceId> recorded_members(const Model& model, const std::vector<bool>& is_listed) {
  std::vector<SourceId> members;
  for (SourceId neuron = 0; neuron < is_listed.size(); ++neuron) {
    if (!is_listed[neuron]) continue;
    if (!is_recorded(model, neuron))
      throw InputError(fmt::format("--neurons: neuron {} was not recorded", id_of(model, neuron)));
    members.push_back(neuron);
  }
  return members;
}

Interval steps_between(const SpikeFilter& filter, double step_ms, Step last_step) {
  const double from_ms = filter.from_ms.value_or(0);
  const double to_ms = filter.to_ms.value_or(infinity);
  if (!std::isfinite(from_ms) || from_ms < 0) {
    throw InputError(fmt::format("--from must be a time of at least 0 ms, not {}", from_ms));
  }
  if (std::isnan(to_ms) || to_ms < from_ms) {
    throw InputError(fmt::format("--to must be a time of at least {} ms, not {}", from_ms, to_ms));
  }
  const double first = std::ceil(in_microseconds(from_ms) / in_microseconds(step_ms));
  const double last = std::floor(in_microseconds(to_ms) / in_microseconds(step_ms));
  return {static_cast<Step>(std::clamp(first, 1.0, last_step + 1.0)),
          static_cast<Step>(std::min<double>(last, last_step))};
}

}  // namespace

TimeScale::TimeScale(double step_ms) : step_us_(static_cast<std::uint64_t>(in_microseconds(step_ms))) {}

Selection::Selection(const RunFolder& run, const SpikeFilter& filter)
    : run_(run),
      opened_folder_(hold_open(run.path)),
      model_(model_of_run(run.path)),
      populations_(choose(model_, filter.population)),
      listed_(filter.neurons ? listed_neurons(model_, populations_, *filter.neurons, "--neurons")
                             : std::vector<bool>()),
      members_(recorded_members(model_, listed_)),
      disk_(make_system_disk()),
      reader_(new_reader(0)),
      last_step_(reader_->last_step()),
      steps_(steps_between(filter, model_.step_ms, last_step_)) {
  narrow(*reader_);
}

void Selection::narrow(RecordReader& reader) const {
  reader.skip_to(steps_.first);
  reader.stop_after(steps_.last);
  if (!listed_.empty()) return reader.keep_only(listed_);
  if (populations_.size() == model_.populations.size()) return;
  const NeuronRange neurons = populations_.front().neurons;
  std::vector<bool> sources(neurons.first, false);
  sources.resize(sources.size() + neurons.size, true);
  reader.keep_only(std::move(sources));
}

std::span<const Recording> Selection::recordings() const {
  if (recordings_.empty()) {
    recordings_ = run_.past_recordings();
    recordings_.push_back(recording_of(model_, max_step));
    for (const Recording& recording : recordings_) {
      if (recording.recorded.size() != model_.populations.size())
        throw FormatError(fmt::format("the origin of {} has other populations", folder().string()));
    }
  }
  return recordings_;
}

const Recording& Selection::recording_in(Step step) const {
  return *std::ranges::lower_bound(recordings(), step, {}, &Recording::until);
}

std::span<const std::uint32_t> Selection::recorded_in(const Recording& recording) const {
  return std::span(recording.recorded)
      .subspan(populations_.data() - model_.populations.data(), populations_.size());
}

std::uint32_t Selection::chosen_among(std::size_t population, std::uint32_t leading) const {
  if (listed_.empty()) return leading;
  const SourceId first = populations_[population].neurons.first;
  return static_cast<std::uint32_t>(std::ranges::lower_bound(members_, first + leading) -
                                    std::ranges::lower_bound(members_, first));
}

bool Selection::had_fewer(const Recording& recording) const {
  return recording.until >= steps_.first &&
         !std::ranges::equal(recorded_in(recording), populations_, {}, {}, &Population::recorded);
}

Step Selection::unknown_until() const {
  Step last = 0;
  for (const Recording& recording : recordings()) {
    if (!recording.is_known && recording.until >= steps_.first) last = recording.until;
  }
  return last;
}

void Selection::require_known_recordings(std::string_view what) const {
  const Step unknown = unknown_until();
  if (unknown == 0) return;
  throw InputError(
      fmt::format("{} goes back to an earlier release's branch, and no file in it tells {} up to {} ms; "
                  "read those steps from its origins, and the rest with --from {}",
                  folder().string(), what, time().milliseconds(unknown), time().milliseconds(unknown + 1)));
}

std::unique_ptr<RecordReader> Selection::new_reader(unsigned threads) const {
  auto reader = std::make_unique<RecordReader>(*disk_, folder(), threads);
  if (!Inode(opened_folder_, folder()).is(Inode(folder())))
    throw Error(folder().string() + " was moved or replaced while it was read");
  return reader;
}

std::unique_ptr<RecordReader> Selection::open_record(unsigned threads) const {
  auto reader = new_reader(threads);
  if (reader->last_step() < steps_.last)
    throw Error("the record of " + folder().string() + " has shrunk while it was read");
  reader->skip_to(steps_.first);
  reader->stop_after(steps_.last);
  return reader;
}

void Selection::rewind() {
  reader_ = open_record();
  narrow(*reader_);
}

std::size_t Selection::recorded_population_of(SourceId neuron) const {
  const std::size_t position = find_population(populations_, neuron);
  const Population& population = populations_[position];
  if (neuron - population.neurons.first >= population.recorded) {
    throw FormatError(fmt::format("the record of {} has neuron {}, which its model does not record",
                                  folder().string(), population.id_of(neuron)));
  }
  return position;
}

}  // namespace spikemux::sim
