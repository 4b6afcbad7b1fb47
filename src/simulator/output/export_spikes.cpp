#include <fmt/compile.h>
#include <fmt/format.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "simulator/output/binary_table.hpp"
#include "simulator/output/destination.hpp"
#include "simulator/output/nest_header.hpp"
#include "simulator/output/neuron_ids.hpp"
#include "simulator/output/optional/sonata.hpp"
#include "simulator/output/selection.hpp"

namespace spikemux::sim {
namespace {

/// Each line is an id and an ending that is formatted once for each step.
template <class FormatEnding>
void write_lines(Selection& selection, OutputStream& out, FormatEnding format_ending) {
  constexpr std::size_t longest_id = 10;
  std::array<char, 32> ending{};
  std::size_t ending_size = 0;
  Step step = 0;
  const NeuronIds id(selection.model());
  for (auto spikes = selection.next(); !spikes.empty(); spikes = selection.next()) {
    for (const Spike spike : spikes) {
      if (spike.step != step) {
        step = spike.step;
        ending_size = format_ending(ending.data(), step) - ending.data();
      }
      char* at = out.room(longest_id + ending.size());
      at = std::to_chars(at, at + longest_id, id(spike.source)).ptr;
      std::memcpy(at, ending.data(), ending.size());  // A copy of fixed size needs no call.
      out.filled_to(at + ending_size);
    }
  }
}

void write_steps(Selection& selection, OutputStream& out) {
  write_lines(selection, out,
              [](char* at, Step step) { return fmt::format_to(at, FMT_COMPILE(" {}\n"), step); });
}

void write_times(Selection& selection, OutputStream& out) {
  write_lines(selection, out, [time = selection.time()](char* at, Step step) {
    const std::uint64_t time_us = time.microseconds(step);
    return fmt::format_to(at, FMT_COMPILE("\t{}.{:03}\n"), time_us / 1000, time_us % 1000);
  });
}

nlohmann::json describe(const Selection& selection) {
  auto populations = nlohmann::json::array();
  for (const Population& population : selection.populations()) {
    populations.push_back({{"name", population.name},
                           {"first_id", population.first_id()},
                           {"size", population.neurons.size},
                           {"recorded", population.recorded}});
  }
  auto earlier = nlohmann::json::array();
  for (const Recording& recording : selection.recordings()) {
    const auto recorded = selection.recorded_in(recording);
    if (selection.had_fewer(recording))
      earlier.push_back(
          {{"last_step", recording.until}, {"recorded", std::vector(recorded.begin(), recorded.end())}});
  }
  nlohmann::json description = {{"version", binary_version},
                                {"step_us", selection.time().microseconds(1)},
                                {"first_step", selection.steps().first},
                                {"last_step", selection.steps().last},
                                {"populations", populations}};
  if (!earlier.empty()) description["recorded_earlier"] = earlier;
  if (const Step unknown = selection.unknown_until(); unknown > 0)
    description["recorded_unknown_until"] = unknown;
  for (SourceId neuron = 0; neuron < selection.listed().size(); ++neuron) {
    if (selection.listed()[neuron]) description["neurons"].push_back(id_of(selection.model(), neuron));
  }
  return description;
}

void write_binary(Selection& selection, OutputStream& out) {
  out.write(describe(selection).dump() + '\n');
  const NeuronIds id(selection.model());
  for (auto spikes = selection.next(); !spikes.empty(); spikes = selection.next()) {
    for (const Spike spike : spikes) {
      const std::uint32_t pair[] = {spike.step, id(spike.source)};
      char* at = out.room(sizeof pair);
      std::memcpy(at, pair, sizeof pair);
      out.filled_to(at + sizeof pair);
    }
  }
}

void export_stream(Selection& selection, SpikeFormat format, const Path& output) {
  OutputStream out(output);
  if (format == SpikeFormat::nest) out.write(std::string(nest_header) + '\n');
  if (format == SpikeFormat::text) {
    write_steps(selection, out);
  } else if (format == SpikeFormat::binary) {
    write_binary(selection, out);
  } else {
    write_times(selection, out);
  }
  out.finish();
}

}  // namespace

Step export_spikes(const RunFolder& run, SpikeFormat format, const SpikeFilter& filter, const Path& output) {
  Selection selection(run, filter);
  if (format == SpikeFormat::sonata) {
    export_sonata(output, [&](const auto& file) { write_sonata(selection, file); });
  } else {
    export_stream(selection, format, output);
  }
  return selection.last_step();
}

}  // namespace spikemux::sim
